//! An SQLite database and its logs are restored as one.

use anyhow::Result;

use super::{accounting::SQLITE, script, script_with_fuse, setting_aside::KILLING};

/// `each_kill COMMAND` calls `prepare`, kills the command at one of its calls that change a name, and then calls `judge`, until
/// there is no later call. `seen` is what a program would find in a copy: a count of rows, or `refused`.
const KILLS: &str = r#"
    seen() { rows 2>/dev/null || echo refused; }
    each_kill() {
        kills=0
        for kind in renameat2 renameat symlinkat linkat; do for call in $(seq 60); do
            prepare; strace -f -o /dev/null -e trace=$kind -e inject=$kind:signal=KILL:when=$call "$@" && break
            kills=$((kills + 1)); judge
        done; done
        [ $kills -gt 3 ]
    }
    killed 'insert into t values (2)'; cairn backup app; cp -a app ../saved
    sql 'insert into t values (3)'; killed 'insert into t values (4)'; cp -a app ../later
"#;

#[test]
fn after_a_kill_a_program_finds_one_whole_database_or_fails_and_harms_nothing() -> Result<()> {
    let body = r#"prepare() { rm -rf app; cp -a ../later app; }
        judge() {
            seen | grep -Ex '2|4|refused'
            if [ -L app/db ]; then ls -i app >../names; fails sql 'delete from t'; ls -i app | cmp ../names; fi
            in_place; [ $(rows) = 2 ]
        }
        for options in '' --despite-damage; do each_kill "$0" restore latest $W --strip-prefix $W $options; done"#;
    script(&[SQLITE, KILLS, body].concat())
}

#[test]
fn a_database_that_the_target_lacks_gets_its_name_after_its_log() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cairn backup app
        kill_at_log() {
            ! strace -f -o /dev/null -P db-wal -e trace=renameat,renameat2,linkat -e inject=renameat,renameat2,linkat:signal=KILL \
                "$0" restore latest $W --strip-prefix $W
        }
        for loss in app 'app/*'; do
            rm -r $loss; kill_at_log; [ ! -e app/db ]; in_place --overwrite never; [ $(rows) = 2 ]
        done
        rm app/db; in_place --overwrite never; [ $(rows) = 2 ]
        sql 'create table large as select randomblob(9000000)'; killed 'insert into t values (3)'; cairn backup app
        rm -r app; kill_at_log; [ ! -e app/db ]; in_place; [ $(rows) = 3 ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn nor_does_it_find_a_mix_on_a_share() -> Result<()> {
    let body = r#"mv app server; mkdir app; bindfs -o attr_timeout=0,entry_timeout=0 server app; trap 'umount -l app' EXIT
        prepare() { find app -mindepth 1 -delete; cp -a ../later/. app; }
        judge() { seen | grep -Ex '2|4|refused'; in_place; [ $(rows) = 2 ]; }
        each_kill "$0" restore latest $W --strip-prefix $W; [ "$(ls -A app | xargs)" = 'db db-notes db-shm db-wal' ]"#;
    script_with_fuse(&[SQLITE, KILLS, body].concat())
}

#[test]
fn nor_while_a_killed_restore_is_being_taken_back() -> Result<()> {
    let body = r#"prepare() { rm -rf app; cp -a ../later app; killed_at_end; }
        judge() { seen | grep -Ex '2|4|refused'; in_place --exclude 'db*'; [ $(rows) = 4 ]; }
        each_kill "$0" restore latest $W --strip-prefix $W --exclude 'db*'"#;
    script(&[SQLITE, KILLING, KILLS, body].concat())
}

#[test]
fn a_restore_of_missing_files_completes_a_database_that_a_kill_left_closed() -> Result<()> {
    let body = r#"prepare() { rm -rf app; cp -a ../saved app; rm app/db; }
        judge() { in_place --overwrite never; [ $(rows) = 2 ]; }
        prepare; ln -s /dev/null/cairn-has-not-finished-restoring-this app/db; judge
        prepare; strace -f -o /dev/null -e trace=renameat -e inject=renameat:signal=KILL "$0" restore latest $W --strip-prefix $W --overwrite never || :
        [ -L app/db ]; judge"#;
    script(&[SQLITE, KILLS, body].concat())
}

#[test]
fn a_swap_that_fails_at_any_step_leaves_the_old_database_whole() -> Result<()> {
    let body = r#"failures=0
        for kind in renameat2 renameat; do for call in $(seq 8); do
            rm -r app; cp -a ../later app
            if strace -f -o /dev/null -e trace=$kind -e inject=$kind:error=EIO:when=$call "$0" restore latest $W --strip-prefix $W --despite-damage --path $W/app/db
            then [ $(rows) = 2 ]; else diff -r app ../later; failures=$((failures + 1)); fi
        done; done; [ $failures -gt 2 ]"#;
    script(&[SQLITE, KILLS, body].concat())
}

#[test]
fn a_database_that_is_named_like_a_log_keeps_no_later_log() -> Result<()> {
    let body = r#"cairn backup app
        for options in '' --delete --despite-damage; do
            sql 'insert into t values (2)'; killed 'delete from t'; in_place $options; [ $(rows) = 1 ]
        done
        sql 'insert into t values (2)'; killed 'insert into t values (3)'; killed_at_end --delete; [ $(rows) = 1 ]
        in_place --exclude 'db*'; [ $(rows) = 3 ]"#;
    let named = SQLITE.replace("app/db'", "app/db-journal'").replace("copy/db'", "copy/db-journal'");
    script(&[&named, KILLING, body].concat())
}

#[test]
fn an_encrypted_database_that_stays_gets_no_old_log() -> Result<()> {
    script(
        r#"mkdir app; for name in db notes; do head -c 4096 /dev/urandom >app/$name; done; put app/notes-journal
        printf '\067\177\006\202old rows' >app/db-wal; cairn backup app
        rm app/db-wal app/notes-journal; for name in db notes; do head -c 8192 /dev/urandom >app/$name; done
        for options in '--overwrite never' '--overwrite if-newer' '--exclude db' "--path $W/app/db-wal"; do
            in_place $options --dry-run >../said; fails grep db-wal ../said
            in_place $options 2>../said; grep 'db-wal: left out' ../said; [ ! -e app/db-wal -a -e app/notes-journal ]
        done
        exec 7>>app/db; fails in_place; exec 7>&-; [ ! -e app/db-wal ]
        in_place; grep 'old rows' app/db-wal; [ $(stat -c %s app/db) = 4096 ]
        rm app/db-wal; fails in_place --overwrite never"#,
    )
}

#[test]
fn a_log_that_the_backup_left_out_is_not_deleted_under_the_name_that_it_is_kept_by() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cp app/db-wal ../log; cairn backup app --exclude '*-wal'
        for _ in 1 2 3; do in_place --delete; cmp ../log app/db-wal.aside-*; done"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn each_backup_that_finds_a_placeholder_is_flawed() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cairn backup app; id=$(cairn --json snapshots | jq -r '.[0].id')
        sql 'insert into t values (3)'; killed 'insert into t values (4)'
        ! strace -f -o /dev/null -e trace=renameat -e inject=renameat:signal=KILL "$0" restore $id $W --strip-prefix $W --despite-damage
        [ -L app/db ]
        for _ in 1 2 3; do code=0; cairn backup app 2>../said || code=$?; [ $code = 3 ]; grep "app/db.*isn't saved" ../said; done
        cairn restore $id $W --strip-prefix $W; [ $(rows) = 2 ]; cairn backup app"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn a_database_that_is_named_through_a_symlink_is_flawed_without_its_log() -> Result<()> {
    let body = r#"ln -s app/db link; cairn backup link; killed 'insert into t values (2)'
        for _ in 1 2; do code=0; cairn backup link 2>../said || code=$?; [ $code = 3 ]; grep 'without.*app/db-wal' ../said; done
        for pattern in '*-wal' $W/app/db-wal; do cairn backup link --exclude "$pattern"; done
        ln -s app/db-wal link-wal; cairn backup link link-wal"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn a_named_database_keeps_its_rows_if_its_log_goes_just_before_it_is_looked_for() -> Result<()> {
    let body = r#"export CAIRN_SETTLE_SECONDS=0; killed 'insert into t values (2)'
        for _ in 1 2; do cairn backup app/db; done; : >../trace
        strace -f -o ../trace -P db-wal -e trace=statx -e inject=statx:error=ENOENT:signal=STOP:when=1 "$0" backup app/db & tracer=$!
        until grep -q 'stopped by' ../trace; do kill -0 $tracer; sleep .05; done
        sql 'select * from t'; [ ! -e app/db-wal ]
        while kill -CONT $(cat /proc/$tracer/task/$tracer/children); do sleep .05; done
        wait $tracer; rm app/db*; in_place; [ $(rows) = 2 ]"#;
    script(&[SQLITE, body].concat())
}
