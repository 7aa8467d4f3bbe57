//! A restore destroys only what it can account for.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};

use super::{Scene, script, script_with_fuse};
use crate::text;

/// `sql` runs statements on `app/db` and ends cleanly, and `killed` ends as a killed program does, with its log left behind.
pub const SQLITE: &str = r#"
    run_sql() { python3 -c "import os, sqlite3; db = sqlite3.connect('app/db', isolation_level=None); db.executescript('$1'); $2"; }
    sql() { run_sql "$1" 'db.close()'; }
    killed() { run_sql "$1" 'os._exit(0)'; }
    rows() { rm -rf ../copy; cp -a app ../copy; python3 -c "import sqlite3; print(sqlite3.connect('../copy/db').execute('select count(*) from t').fetchone()[0])"; }
    mkdir app; put app/db-notes; sql 'pragma journal_mode=wal; create table t(id); insert into t values (1)'
"#;

#[test]
fn a_database_that_stays_gets_no_old_log_and_keeps_its_own() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cairn backup app; sql 'insert into t values (3)'
        for options in '--overwrite never' '--overwrite if-newer' '--exclude db'; do
            in_place $options --dry-run >../said; fails grep db-wal ../said
            in_place $options 2>../said; grep 'db-wal: left out' ../said; [ $(rows) = 3 ]
        done
        exec 7>>app/db; fails in_place; exec 7>&-; [ $(rows) = 3 ]
        killed 'insert into t values (4)'; exec 7>>app/db-shm; fails in_place --delete; exec 7>&-; [ $(rows) = 4 ]
        in_place; [ $(rows) = 2 ]; [ "$(ls -A app | xargs)" = 'db db-notes db-shm db-wal' ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn a_later_log_makes_way_with_its_database_and_only_then() -> Result<()> {
    let body = r#"cairn backup app; killed 'insert into t values (2)'
        in_place --delete --overwrite never; in_place --delete --exclude db; [ $(rows) = 2 ]
        in_place --dry-run | grep -- '^- .*db-wal'; cp app/db-wal ../log
        in_place 2>../said; grep 'db-wal is kept as db-wal.aside-' ../said; [ $(rows) = 1 ]; cmp ../log app/db-wal.aside-*
        sql 'insert into t values (2)'; killed 'delete from t'; in_place --delete
        [ $(rows) = 1 ]; [ "$(ls -A app | xargs)" = 'db db-notes' ]
        killed 'delete from t'; rm app/db; fails in_place --overwrite never; [ ! -e app/db ]; in_place; [ $(rows) = 1 ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn no_kill_leaves_a_database_beside_the_log_of_another() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cairn backup app; cp -a app ../saved
        sql 'insert into t values (3)'; killed 'insert into t values (4)'; cp -a app ../later
        for call in $(seq 30); do
            rm -r app; cp -a ../later app
            strace -f -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL:when=$call "$0" restore latest $W --strip-prefix $W && break
            if cmp -s app/db ../saved/db; then own=saved; else own=later; fi
            if [ ! -L app/db ]; then cmp app/db ../$own/db; cmp app/db-wal ../$own/db-wal; fi
            find app -name '*db-wal*' -exec cat {} + >../logs; [ -s ../logs ]; in_place; [ $(rows) = 2 ]
        done
        [ $call -gt 3 -a $(rows) = 2 ]; [ "$(ls -A app | xargs)" = 'db db-notes db-shm db-wal' ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn a_database_that_a_stopped_restore_left_in_part_is_completed_without_overwriting() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cairn backup app
        for lacking in 'db-wal db-shm' db 'db db-shm'; do
            (cd app; rm $lacking); in_place --overwrite never; [ $(rows) = 2 ]
        done
        truncate -s 32 app/db-wal; touch -d 2001-01-01 app/db-wal; in_place --overwrite if-newer; [ $(rows) = 2 ]
        sql 'pragma journal_mode=delete'; put app/db-journal; cairn backup app; rm app/db-journal
        fails in_place --overwrite never; [ ! -e app/db-journal ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn a_newer_log_is_restored_or_reported_if_its_database_is_the_snapshots() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; cp -a app ../standby; killed 'insert into t values (3)'; cairn backup app
        rm -r app; cp -a ../standby app; in_place --overwrite if-newer; [ $(rows) = 3 ]
        rm -r app; cp -a ../standby app; touch app/db-shm
        fails in_place --overwrite if-newer 2>../said; grep 'db-wal: .*may lack the rows' ../said; [ $(rows) = 2 ]
        rm app/db-wal; fails in_place --overwrite never; [ ! -e app/db-wal ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn a_chosen_database_comes_with_its_saved_log_or_that_is_named() -> Result<()> {
    let body = r#"killed 'insert into t values (2)'; put app/db-notes-journal; cairn backup app
        sql 'delete from t'; in_place --path $W/app/db; [ $(rows) = 2 ]
        rm -r app; in_place --path $W/app/db --path $W/app/db-notes; [ "$(ls app | xargs)" = 'db db-notes db-wal' -a $(rows) = 2 ]
        code=0; cairn dump latest $W/app/db >../db 2>../said || code=$?; [ $code = 3 ]; grep db-wal ../said; cmp ../db app/db
        cairn dump latest $W/app/db-notes; in_place --exclude '*-journal'
        rm -r app; in_place --exclude db --exclude db-wal
        fails in_place --exclude '*-wal' 2>../said; grep 'app/db: .*db-wal, which is excluded' ../said"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn the_names_of_a_replaced_database_stay_linked() -> Result<()> {
    let body = r#"mkdir app/sub; ln app/db app/db-also; ln app/db app/sub/db; cairn backup app; sql 'insert into t values (2)'
        in_place; [ $(rows) = 1 -a app/db -ef app/db-also -a app/db -ef app/sub/db ]"#;
    script(&[SQLITE, body].concat())
}

#[test]
fn the_databases_of_a_folder_need_no_room_all_at_once() -> Result<()> {
    script(
        r#"mkdir site; mount -t tmpfs -o size=250m tmpfs site; trap 'umount -l site' EXIT
        { printf 'SQLite format 3\0'; head -c 5242864 /dev/urandom; } >../db
        for number in $(seq 30); do cp ../db site/$number.db; done; cairn backup site
        for file in site/*; do printf later | dd of=$file bs=1 seek=99 conv=notrunc status=none; done
        in_place; for file in site/*; do cmp ../db $file; done"#,
    )
}

#[test]
fn behind_a_new_symlink_between_a_named_folder_and_the_chosen_path_files_are_only_added() -> Result<()> {
    script(
        r#"put site/media/sub/icon site/media/sub/lost shared/sub/icon shared/sub/photo; cairn backup site
        rm -r site/media; ln -s ../shared site/media
        for path in sub sub/icon; do
            fails in_place --delete --path $W/site/media/$path
            for file in shared/sub/icon shared/sub/photo; do grep -x $file $file; done
        done
        grep site/media/sub/lost shared/sub/lost"#,
    )
}

#[test]
fn behind_a_named_symlink_that_the_backup_did_not_follow_files_are_only_added() -> Result<()> {
    script(
        r#"put site/media/logo site/media/sub/icon shared/photo shared/logo shared/sub/icon; chmod 750 shared
        find $W/site -mindepth 1 -print0 >../list; cairn backup --job list --files-from ../list; cairn backup site/media
        rm -r site/media; ln -s ../shared site/media
        for options in '--job list' '' '--overwrite always' "--path $W/site/media/sub"; do
            fails in_place --delete $options; [ $(stat -c %a shared) = 750 ]
            for path in shared/photo shared/logo shared/sub/icon; do grep -x $path $path; done
        done
        rm -r shared/logo shared/sub; in_place; grep site/media/logo shared/logo
        cairn backup site/media; echo defaced >shared/logo; put shared/stranger other/logo
        in_place --delete; grep site/media/logo shared/logo; [ ! -e shared/stranger ]
        ln -sfn ../other site/media; fails in_place --delete; grep other/logo other/logo"#,
    )
}

#[test]
fn a_named_symlink_is_trusted_only_while_its_chain_ends_in_the_same_folder() -> Result<()> {
    script(
        r#"put one/page two/page two/upload; ln -s one current; ln -s current www; cairn backup www
        ln -sfn two current; fails in_place --delete; grep two/page two/page; [ -e two/upload ]
        ln -sfn one current; echo defaced >one/page; cp -a . ../copy; in_place --delete; grep one/page one/page
        cairn restore latest ../copy --strip-prefix $W; grep one/page ../copy/one/page"#,
    )
}

#[test]
fn so_is_one_that_the_backup_followed_above_a_named_folder() -> Result<()> {
    script(
        r#"put one/public/page two/public/page two/public/upload; ln -s one current; cairn backup current/public
        ln -sfn two current; fails in_place --delete; grep two/public/page two/public/page; [ -e two/public/upload ]
        ln -sfn one current; echo defaced >one/public/page; in_place --delete; grep one/public/page one/public/page"#,
    )
}

#[test]
fn a_symlink_that_was_read_from_elsewhere_inside_another_named_path_is_followed() -> Result<()> {
    script(
        r#"put srv/page disk/db frozen/db; ln -s ../disk srv/data; cairn backup srv srv/data --read-from $W/srv/data=$W/frozen
        in_place; [ -L srv/data ]; grep frozen/db disk/db"#,
    )
}

#[test]
fn a_file_that_is_open_for_writing_stays_unless_all_are_overwritten() -> Result<()> {
    script(
        r#"put site/log site/folder/file; chown 33 site/log; cairn backup site; rm -r site/folder
        exec 6>>site/log 7>>site/new 8>>site/folder; echo later >&6; touch -d 2001-01-01 site/log
        for start in env 'setpriv --bounding-set=-lease' 'setpriv --bounding-set=-lease,-setuid'; do
            for options in --delete '--overwrite if-newer'; do
                fails $start "$0" restore latest $W --strip-prefix $W $options
                grep later site/log; [ -f site/new -a -f site/folder ]
            done
        done
        in_place --delete --overwrite always; fails grep later site/log; [ ! -e site/new -a -d site/folder ]
        echo later >>site/log; setpriv --bounding-set=-lease "$0" restore latest $W --strip-prefix $W; fails grep later site/log"#,
    )
}

#[test]
fn on_a_share_replaced_files_are_named_and_no_name_is_taken_blindly() -> Result<()> {
    script_with_fuse(
        r#"put site/page site/new/file; cairn backup site; mkdir server share; bindfs server share; trap 'umount -l share' EXIT
        onto_share() { "$@" restore latest share --strip-prefix $W/site $options; }
        options='--overwrite never'; fails onto_share strace -f -o /dev/null -e trace=linkat -e inject=linkat:error=EPERM "$0"
        [ "$(find server -type f)" = server/new/file ]
        options=; echo later >share/page; onto_share "$0" 2>../said
        [ $(grep -c 'replaced on a share' ../said) = 1 ]; grep 'page is deleted or replaced' ../said"#,
    )
}

#[test]
fn a_file_that_is_saved_just_before_a_killed_swap_outlasts_the_next_restore() -> Result<()> {
    script(
        r#"put site/page; cairn backup site
        kill_at_removal() { strace -f -o /dev/null -P $W/site -e trace=unlinkat -e inject=unlinkat:signal=KILL "$0" restore latest $W --strip-prefix $W || true; }
        echo defaced >site/page; kill_at_removal; grep defaced site/page.cairn-swap-*; in_place; [ $(ls -A site) = page ]
        echo defaced >site/page; kill_at_removal; echo order | tee -a site/page.cairn-swap-*
        in_place --delete; grep order site/page.cairn-swap-*"#,
    )
}

#[test]
fn a_pattern_protects_both_forms_of_a_name_and_has_no_invisible_character() -> Result<()> {
    script(
        r#"put site/page; cairn backup site; composed=$(printf 'caf\303\251') decomposed=$(printf 'cafe\314\201')
        put site/$composed/a site/$decomposed/b
        for name in $composed $decomposed "*${composed#c}"; do in_place --delete --exclude "$W/site/$name"; done
        for line in '\342\200\213%s' '%s,' '%s\302\255'; do
            printf "$line\n" $composed >../keep; fails in_place --delete --exclude-file ../keep 2>../said; grep 'line 1' ../said
        done
        [ -e site/$composed/a -a -e site/$decomposed/b ]"#,
    )
}

#[test]
fn the_credential_in_use_is_neither_replaced_nor_deleted() -> Result<()> {
    script(
        r#"put etc/cairn/key.toml etc/motd; cairn backup etc; rm -r etc/cairn etc/motd
        mkdir -p etc/cairn etc/vault; cp $CAIRN_CONFIG etc/cairn/key.toml; cp $CAIRN_CONFIG ../key
        as_host() { "$0" --config $W/etc/cairn/key.toml restore latest $W --strip-prefix $W --delete "$@"; }
        as_host --dry-run >../said; fails grep key.toml ../said
        as_host --overwrite always 2>../said; grep 'key.toml: left as it is' ../said; cmp ../key etc/cairn/key.toml; [ -e etc/motd ]
        mv etc/cairn etc/vault; ln -s vault etc/cairn; fails as_host; cmp ../key etc/cairn/key.toml"#,
    )
}

#[test]
fn a_users_xattr_is_restored_under_a_default_acl_that_lets_no_owner_write() -> Result<()> {
    script(
        r#"put site/page; setfattr -n user.note -v 1 site/page; chown -R 33:33 site; cairn backup site
        mkdir out; chown 33:33 out; setfacl -d -m u::r-x out; install -o 33 -m 600 $CAIRN_CONFIG key; cp "$0" cairn
        setpriv --reuid 33 --regid 33 --clear-groups ./cairn --config key restore latest out --strip-prefix $W/site
        getfattr -n user.note out/page"#,
    )
}

/// Draws from a seed, by SplitMix64.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 33) as usize % bound
    }

    /// Every file gets bytes of its own, and one that is called like a part of a database begins like one.
    fn fill(&mut self, folder: &Path, depth: usize) -> Result<()> {
        fs::create_dir_all(folder)?;
        for name in ["a", "b", "db", "db-shm", "db-wal", "caf\u{e9}", "cafe\u{301}"] {
            let header: &[u8] = match name {
                "db" => b"SQLite format 3\0",
                "db-wal" => b"\x37\x7f\x06\x82",
                _ => b"",
            };
            match self.below(5) {
                0 | 1 => {}
                2 if depth > 0 && !name.starts_with("db") => self.fill(&folder.join(name), depth - 1)?,
                _ => {
                    let mut bytes = [header, &self.0.to_le_bytes()].concat();
                    bytes.resize(512, 0);
                    fs::write(folder.join(name), bytes)?;
                    let age = std::time::Duration::from_secs(self.below(1000) as u64);
                    fs::File::open(folder.join(name))?.set_modified(std::time::UNIX_EPOCH + age)?;
                }
            }
        }
        Ok(())
    }
}

/// It follows no symlink.
pub fn files_in(folder: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let (kind, path) = entry.and_then(|entry| Ok((entry.file_type()?, entry.path())))?;
        if kind.is_dir() {
            files.extend(files_in(&path)?);
        } else if kind.is_file() {
            files.insert(path.clone(), fs::read(path)?);
        }
    }
    Ok(files)
}

#[test]
fn over_random_trees_nothing_is_destroyed_that_is_not_accounted_for() -> Result<()> {
    let scene = Scene::new()?;
    let (mut destroyed, mut kept_open) = (0, 0);
    for seed in 0..60 {
        let (mut dice, top) = (Dice(seed), scene.source.join(seed.to_string()));
        let [site, media, shared] = ["site", "media", "shared"].map(|name| top.join(name));
        [&site, &media].iter().try_for_each(|folder| dice.fill(folder, 2))?;
        let saved = files_in(&top)?;
        scene.host.run(&["backup", text(&site), text(&media)])?.ok()?;

        fs::remove_dir_all(&top)?;
        [&site, &shared].iter().try_for_each(|folder| dice.fill(folder, 2))?;
        if dice.below(2) == 0 {
            symlink("shared", &media)?
        } else {
            dice.fill(&media, 1)?
        }
        let before = files_in(&top)?;
        let open = BTreeSet::from_iter(before.keys().filter(|_| dice.below(8) == 0));
        let writers = open.iter().map(|path| fs::File::options().append(true).open(path));
        let _writers = writers.collect::<Result<Vec<_>, _>>()?;

        let overwrite = ["if-changed", "if-changed", "if-newer", "never", "always"][dice.below(5)];
        let (deletes, excluded) = (dice.below(2) == 0, ["none", "caf\u{e9}", "db"][dice.below(3)]);
        let mut command = vec!["restore", "latest", text(&top), "--strip-prefix", text(&top), "--no-sync"];
        command.extend(
            ["--overwrite", overwrite, "--exclude", excluded]
                .into_iter()
                .chain(deletes.then_some("--delete")),
        );
        let said = scene.host.run(&command)?.stderr;

        let after = files_in(&top)?;
        let is_as = |files: &BTreeMap<_, _>, path: &PathBuf| after.get(path) == files.get(path);
        let is_held = |path: &PathBuf| overwrite != "always" && open.contains(path);
        for (path, _) in before.iter().filter(|(_, bytes)| !after.values().any(|kept| kept == *bytes)) {
            let is_replaced = overwrite != "never" && saved.keys().any(|it| it.starts_with(path));
            let is_excluded =
                path.iter().any(|name| name.to_string_lossy().replace("e\u{301}", "\u{e9}") == excluded);
            let is_accounted_for =
                (is_replaced || deletes) && !is_excluded && !is_held(path) && !path.starts_with(&shared);
            ensure!(is_accounted_for, "seed {seed}: {path:?} is gone after {command:?}\n{said}");
            destroyed += 1;
        }
        for database in before.keys().filter(|path| path.ends_with("db")) {
            let parts = ["db", "db-wal", "db-shm"].map(|name| database.with_file_name(name));
            let stays = parts.iter().all(|part| is_as(&before, part));
            let goes = parts.iter().all(|part| is_as(&saved, part)) && !parts.iter().any(is_held);
            ensure!(stays || goes, "seed {seed}: {database:?} is mixed after {command:?}\n{said}");
        }
        kept_open += open.iter().filter(|path| is_held(path) && saved.contains_key(**path)).count();
    }
    ensure!(destroyed > 50 && kept_open > 10, "only {destroyed} files went, and {kept_open} were in use");
    Ok(())
}
