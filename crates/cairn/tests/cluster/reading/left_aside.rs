//! A restore's closed folders, as backups, other restores and running programs meet them.

use anyhow::Result;

use super::{script, setting_aside::KILLING};

/// `paused_at N OPTIONS` starts a restore in place, and waits until that has stopped after a thread's Nth rename.
/// `ends_with` lets it go on, and checks its exit code.
const PAUSING: &str = r#"
    paused_at() {
        : >../trace; when=$1; shift
        strace -f -o ../trace -e trace=renameat2 -e inject=renameat2:signal=STOP:when=$when "$0" restore latest $W --strip-prefix $W "$@" &
        tracer=$!; until grep -q 'stopped by' ../trace; do kill -0 $tracer; sleep .05; done
        paused=$(cat /proc/$tracer/task/$tracer/children); trap 'kill -KILL $paused || :' EXIT
    }
    ends_with() {
        while kill -CONT $paused; do sleep .05; done
        trap - EXIT; code=0; wait $tracer || code=$?; [ $code = $1 ]
    }
"#;

fn run(body: &str) -> Result<()> {
    script(&[KILLING, PAUSING, body].concat())
}

#[test]
fn a_closed_folder_in_a_snapshot_comes_back_as_a_plain_folder() -> Result<()> {
    run(
        r#"put site/page site/other; cairn backup site; put site/shell; killed_at_end --delete; closed=$(echo site/.cairn-aside-*)
        cp -a $closed $closed.saved; code=0; cairn backup site || code=$?; [ $code = 3 ]
        for _ in 1 2; do
            in_place --delete 2>../said; grep 'is restored as' ../said
            [ ! -e site/shell -a ! -e $closed -a -e $closed.saved/d.shell -a -e $closed.saved.saved/d.shell ]
        done
        cairn restore latest ../part --strip-prefix $W --path $W/$closed/d.shell; [ -e ../part/$closed.saved/d.shell ]
        cairn backup site"#,
    )
}

#[test]
fn later_work_stays_beside_a_closed_folder_that_others_may_now_write_to() -> Result<()> {
    run(r#"put site/page site/other; cairn backup site; echo earlier >site/page; killed_at_end
        echo later >>site/page; chmod -R g+w site; fails in_place; grep later site/page; grep -r earlier site"#)
}

#[test]
fn a_customers_folder_is_no_closed_folder() -> Result<()> {
    run(
        r#"for end in notes 1-0000000000000001 1-0000000000000001-00000001; do put site/.cairn-aside-$end/d.page; done
        cairn backup site; in_place --delete; cairn restore latest ../copy --strip-prefix $W; diff -r site ../copy/site
        put site/a site/b; cairn backup site --exclude '.cairn-aside-*'; rm -r site/.cairn-aside-*; in_place; [ $(ls -A site | wc -l) = 2 ]"#,
    )
}

#[test]
fn a_restore_that_another_may_take_back_fails() -> Result<()> {
    run(r#"put site/a/page site/b/page; cairn backup site; echo defaced >site/a/page; paused_at 2
        fails in_place --path $W/site/a/page 2>../said; grep 'another restore' ../said
        fails in_place --path $W/site/a --despite-damage; in_place --path $W/site/b/page; ends_with 0"#)
}

#[test]
fn a_log_without_data_goes_back_though_its_database_was_added() -> Result<()> {
    run(r#"put site/page; printf 'SQLite format 3\0' >site/db; truncate -s 512 site/db; cairn backup site
        for log in journal shm; do
            rm site/db; : >site/db-$log; echo defaced >site/page; killed_at_end --delete
            in_place --path $W/site/page; [ -e site/db-$log ]; in_place --delete; [ "$(ls -A site | xargs)" = 'db page' ]
        done"#)
}

#[test]
fn a_name_that_a_program_takes_meanwhile_does_not_fail_the_second_pass() -> Result<()> {
    run(r#"put site/a/page site/z/current/page; cairn backup site; put site/a/cache site/a/new/cache
        rm -r site/z/current; ln -s elsewhere site/z/current; cairn restore latest ../saved --strip-prefix $W
        paused_at 2 --delete; [ ! -e site/a/cache -a ! -e site/a/new/cache ]; put site/a/cache site/a/new/cache
        ends_with 0; diff -r site ../saved/site"#)
}

#[test]
fn an_interrupted_restore_waits_for_a_slow_disk_to_put_files_back() -> Result<()> {
    run(r#"put site/a site/b; cairn backup site; put site/stranger
        strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:delay_exit=4s:when=1 "$0" restore latest $W --strip-prefix $W --delete &
        while [ -e site/stranger ]; do kill -0 $!; sleep .05; done; kill -TERM $(cat /proc/$!/task/$!/children)
        fails wait $!; [ "$(ls -A site | xargs)" = 'a b stranger' ]"#)
}

/// `hack` changes a file in each of three folders, and adds one.
const CUSTOMERS: &str = r#"
    put srv/ann/index srv/ann/lib/db srv/bob/photo srv/bob/page; cairn backup srv; cp -a srv ../saved
    hack() { echo hacked | tee srv/ann/index srv/ann/lib/db srv/ann/shell srv/bob/page; }
"#;

#[test]
fn a_restore_that_was_killed_while_it_discarded_is_never_taken_back() -> Result<()> {
    let body = r#"for next in "in_place" "cairn restore latest $W/srv/ann --strip-prefix $W/srv/ann"; do
            hack
            ! strace -f -o /dev/null -e trace=unlinkat -e inject=unlinkat:signal=KILL "$0" restore latest $W --strip-prefix $W --delete
            [ -e srv/ann/.cairn-aside-*/d.shell ]; $next --exclude index --exclude db; diff -r srv/ann ../saved/ann
            in_place; diff -r srv ../saved
        done"#;
    run(&[CUSTOMERS, body].concat())
}

#[test]
fn nor_is_it_taken_back_on_a_bind_mount() -> Result<()> {
    run(r#"mkdir -p ../elsewhere site/uploads; mount --bind ../elsewhere site/uploads
        put site/page site/uploads/a site/uploads/b site/www/deep/last; cairn backup site
        echo hacked | tee site/page site/uploads/a site/uploads/b site/www/deep/last
        ! strace -f -o /dev/null -e trace=unlinkat -e inject=unlinkat:signal=KILL "$0" restore latest $W --strip-prefix $W
        [ -d site/uploads/.cairn-aside-* ]; grep -x site/uploads/b site/uploads/b
        in_place --path $W/site/page; in_place --path $W/site/uploads/a; grep -x site/uploads/b site/uploads/b"#)
}

#[test]
fn a_restore_of_single_files_removes_the_empty_closed_folder_that_it_left_when_it_was_killed() -> Result<()> {
    run(r#"put site/a site/b site/c; cairn backup site
        for mode in 1700 700; do
            echo hacked | tee site/a site/b site/c; killed_at_end --path $W/site/a --path $W/site/b
            rm site/.cairn-aside-*/*; chmod $mode site/.cairn-aside-*
            in_place --path $W/site/a --path $W/site/b; [ "$(ls -A site | xargs)" = 'a b c' ]; grep hacked site/c
        done"#)
}

#[test]
fn a_restore_of_one_path_puts_nothing_back_beside_it() -> Result<()> {
    let body = r#"hack; killed_at_end --delete; rm srv/bob/photo
        in_place --path $W/srv/bob/photo --overwrite never 2>../said; grep 'srv/.cairn-aside.*first puts them back' ../said
        diff -r -x '.cairn-aside-*' srv ../saved
        in_place --path $W/srv/bob --overwrite never; grep hacked srv/bob/page; diff -r -x '.cairn-aside-*' srv/ann ../saved/ann
        in_place --overwrite never; [ $(grep -rl hacked srv | wc -l) = 4 -a -z "$(find srv -name '.cairn-*')" ]"#;
    run(&[CUSTOMERS, body].concat())
}

#[test]
fn a_restore_in_a_container_counts_as_ended_once_it_is_killed_and_no_sooner() -> Result<()> {
    let body = r#"hack; : >../trace; contained='unshare --pid --fork --mount-proc'
        strace -f -o ../trace -e trace=renameat2 -e inject=renameat2:signal=STOP:when=2 $contained "$0" restore latest $W --strip-prefix $W --delete &
        tracer=$!; until grep -q 'stopped by' ../trace; do kill -0 $tracer; sleep .05; done
        child() { xargs </proc/$1/task/$1/children; }; paused=$(child $(child $tracer)); trap 'kill -KILL $paused || :' EXIT
        for place in '' "$contained"; do
            fails $place "$0" restore latest $W --strip-prefix $W --overwrite never 2>../said; grep 'another restore' ../said
        done
        kill -KILL $paused; trap - EXIT; wait $tracer || :
        in_place --overwrite never; [ $(grep -rl hacked srv | wc -l) = 4 -a -z "$(find srv -name '.cairn-aside-*')" ]"#;
    run(&[CUSTOMERS, body].concat())
}

#[test]
fn an_interrupt_while_the_old_files_are_discarded_comes_too_late() -> Result<()> {
    let body = r#"hack
        : >../trace; strace -D -f -o ../trace -e trace=fchmod -e inject=fchmod:delay_exit=1000s "$0" restore latest $W --strip-prefix $W --delete &
        traced() { until grep -q $1 ../trace; do kill -0 $!; sleep .05; done; }
        # The restore gets two seconds or more to heed the signal, and goes on when its tracer has gone.
        traced fchmod; kill -TERM $!; traced SIGTERM; sleep 2; kill -KILL $(awk '/^TracerPid/ && $2 { print $2 }' /proc/$!/status)
        wait $!; diff -r srv ../saved"#;
    run(&[CUSTOMERS, body].concat())
}
