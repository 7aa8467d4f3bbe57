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
