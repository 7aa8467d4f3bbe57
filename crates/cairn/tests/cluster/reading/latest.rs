//! `latest` doesn't take an empty folder for what was asked for, and `find` doesn't guess.

use anyhow::Result;

use super::script;

#[test]
fn a_job_that_left_a_folder_out_does_not_stand_for_it() -> Result<()> {
    script(
        r#"mkdir -p root/home; mount -t tmpfs home root/home; put root/etc/passwd root/etc/group root/home/ann/notes
        cairn backup --job customers root/home
        for how in -x --exclude=ann; do
            cairn backup --job system root $how
            cairn restore latest out$how --strip-prefix $W/root --path $W/root/home; [ -e out$how/home/ann/notes ]
            cairn restore latest ../all 2>&1 | grep 'leaves out.*customers'
        done"#,
    )
}

#[test]
fn an_emptied_folder_is_passed_over_or_named_with_any_credential() -> Result<()> {
    script(
        r#"put home/ann/mail/inbox home/bob/a home/bob/b; first=$(cairn --json backup home | jq -r .snapshot)
        rm home/ann/mail/inbox; cairn backup home
        admin operator add ann --role restore --host web --path $W/home/ann --out ../ann.toml
        cairn restore latest hosts --strip-prefix $W/home/ann; [ -e hosts/mail/inbox ]
        cairn --config ../ann.toml restore latest hers --strip-prefix $W/home/ann; [ -e hers/mail/inbox ]
        cairn restore latest both --path $W/home/ann --path $W/home/bob 2>&1 | grep "snapshot $first has files""#,
    )
}

#[test]
fn a_folder_of_dumps_does_not_stand_for_the_real_one() -> Result<()> {
    script(
        r#"put var/backups/shadow; cairn backup var
        printf '[[job]]\nname = "db"\nfor_each = ["shop"]\ndump = "echo rows"\nsave_as = "%s"\n' "$W/var/backups/{}.sql" >../jobs.toml
        cairn run --jobs ../jobs.toml --state-dir ../state
        cairn restore latest out --strip-prefix $W/var/backups 2>&1 | grep 'leaves out.*db'; [ -e out/shadow ]"#,
    )
}

#[test]
fn a_piped_dump_does_not_stand_for_the_host() -> Result<()> {
    script(
        "put home/notes; cairn backup home --job files; echo rows | cairn backup --job db /dev/stdin
        fails cairn restore latest out; [ ! -e out/dev ]
        cairn restore latest out --job db; grep rows out/dev/stdin",
    )
}

#[test]
fn a_symlink_that_is_listed_by_way_of_dots_is_saved_as_one() -> Result<()> {
    script(
        "put data/file other/secret here/file; ln -s ../other data/link
        (cd here; find ../data ! -type d -print0 | cairn backup --files-from -)
        cairn restore latest out --strip-prefix $W; [ -L out/data/link ]; [ ! -e out/other ]",
    )
}

#[test]
fn find_joins_one_version_that_is_stored_in_two_ways() -> Result<()> {
    script(
        "mkdir srv; head -c 100000 /dev/urandom >srv/image; truncate -s 3M srv/image; cairn backup srv
        cp --sparse=never -p srv/image srv/copy; chmod 600 srv/copy; mv srv/copy srv/image; cairn backup srv
        [ $(cairn --json find image | jq length) = 1 ]",
    )
}

#[test]
fn find_does_not_call_a_file_gone_that_could_not_be_read() -> Result<()> {
    script(
        r#"put docs/invoice docs/other; cairn backup docs; chown 1234 docs/invoice; chmod 0 docs/invoice
        code=0; setpriv --bounding-set=-dac_override,-dac_read_search "$0" backup docs || code=$?; [ $code = 3 ]
        cairn --json find invoice | holds '.[0] | .unknown and (.gone | not)'"#,
    )
}

#[test]
fn a_folder_that_has_only_its_marker_is_passed_over() -> Result<()> {
    script(
        "put srv/db/table srv/db/.skip srv/www/a srv/www/b; cairn backup srv/db --job db
        cairn backup srv --job files --exclude-if-present .skip
        cairn restore latest out --strip-prefix $W/srv/db; [ -e out/table ]
        cairn restore latest all --strip-prefix $W/srv 2>&1 | grep 'leaves out.*db'",
    )
}

#[test]
fn a_smaller_series_is_named_if_it_has_what_the_chosen_one_left_out() -> Result<()> {
    script(
        "put srv/db/conf srv/db/shop/rows.ibd srv/www/a srv/www/b; seq 999 >srv/www/c
        cairn backup srv/db srv/www/a --job db
        cairn backup srv --job files --exclude '*.ibd'
        for folder in srv srv/db; do cairn restore latest out --path $W/$folder 2>&1 | grep 'Another series'; done
        cairn restore latest out --path $W/srv/www 2>../said; fails grep -v '^+' ../said",
    )
}

#[test]
fn a_named_link_stands_for_what_it_led_to() -> Result<()> {
    script(
        "put srv/conf data/site/page; ln -s ../data/site srv/site; cairn backup data/site --job once
        echo new >data/site/page; cairn backup srv srv/site; [ $(cairn dump latest $W/data/site/page) = new ]
        rm data/site/page; id=$(cairn --json backup srv srv/site | jq -r .snapshot) || [ $? = 3 ]
        cairn restore latest out --strip-prefix $W --path $W/srv/site; [ $(cat out/srv/site/page) = new ]
        cairn restore $id empty --path $W/srv/site 2>&1 | grep 'was the last to have it'",
    )
}

#[test]
fn a_marker_that_is_a_folder_counts_as_little() -> Result<()> {
    script(
        "put srv/app/code srv/www/a srv/www/b; cairn backup srv --exclude-if-present .git
        put srv/app/.git/refs/HEAD; cairn backup srv --exclude-if-present .git
        cairn restore latest out --strip-prefix $W/srv/app; [ -e out/code ]
        cairn restore latest git --strip-prefix $W/srv/app/.git; [ -e git/refs/HEAD ]",
    )
}

#[test]
fn a_named_folder_that_has_become_a_link_stands_for_what_that_leads_to() -> Result<()> {
    script(
        "put srv/conf srv/site/page; cairn backup srv srv/site
        mkdir data; mv srv/site data; ln -s ../data/site srv/site; seq 9 >>data/site/page
        cairn backup srv srv/site 2>../said; fails grep lost ../said
        cairn restore latest out --strip-prefix $W --path $W/srv/site; cmp out/srv/site/page data/site/page
        cairn restore latest one --strip-prefix $W --path $W/srv/site/page; cmp one/data/site/page data/site/page
        cairn dump latest $W/srv/site/page | cmp - data/site/page",
    )
}
