//! A restore keeps to its bounds on memory.

use anyhow::Result;

use super::script;

#[test]
fn large_xattrs_do_not_pile_up_while_deleting() -> Result<()> {
    script(
        r#"mkdir share; mount -t tmpfs -o size=1g,nr_inodes=2m share share; (cd share; seq 6000 | xargs touch)
        setfattr -n user.stream -v $(printf %060000d 7) share/*; cairn backup share
        /usr/bin/time -o ../peak -f %M "$0" restore latest $W --strip-prefix $W --delete; [ $(cat ../peak) -lt 262144 ]"#,
    )
}

#[test]
fn one_core_stays_within_the_least_memory_that_the_manual_asks_for() -> Result<()> {
    script(
        r#"mkdir src; head -c 40M /dev/urandom | split -b 10k -a 4 - src/small; head -c 150M /dev/urandom >src/large
        cairn backup src; core=$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
        taskset -c $core "$0" restore latest ../out & pid=$!
        peak=0; while now=$(awk '/RssAnon/ { print $2 }' /proc/$pid/status) && [ -n "$now" ]; do
            [ $now -lt $peak ] || peak=$now
        done 2>/dev/null
        wait $pid; [ $peak -gt 0 ]; [ $peak -lt 45000 ]"#,
    )
}

/// At each level a file, or a folder, waits for the one that leads down. With 64 names before them, that is in another run.
#[test]
fn large_xattrs_at_every_level_of_a_deep_tree_do_not_pile_up_in_a_backup() -> Result<()> {
    script(
        r#"mkdir home; mount -t tmpfs -o size=1g,nr_inodes=2m home home
        python3 - <<-END
		import os
		os.chdir("home")
		for level in range(150):
		    os.mkdir("d")
		    os.mkdir("e") if level % 2 else open("e", "w").close()
		    for number in range(63 if level % 4 < 2 else 0):
		        open(f"a{number}", "w").close()
		    for number in range(31):
		        os.setxattr("e", f"user.{number}", b"%64000d" % level)
		    os.chdir("d")
		END
        cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
        for night in 1 2; do
            /usr/bin/time -o ../peak -f %M taskset -c $cores "$0" backup home; [ $(cat ../peak) -lt 131072 ]
            find home -name e -exec touch {} +
        done"#,
    )
}

/// The two listings take 300 MB.
#[test]
fn comparing_two_snapshots_holds_neither_listing_of_a_folder_whole() -> Result<()> {
    script(
        r#"mkdir share; mount -t tmpfs -o size=1g,nr_inodes=2m share share; (cd share; seq 2500 | xargs touch)
        for night in 1 2; do setfattr -n user.stream -v $(printf %060000d $night) share/*; cairn backup share; done
        /usr/bin/time -o ../peak -f %M "$0" diff --metadata $(cairn --json snapshots | jq -r '.[].id') >../said
        [ $(grep -c share/ ../said) = 2500 ]; [ $(cat ../peak) -lt 262144 ]"#,
    )
}
