//! Exit 0 means that the output arrived.

use anyhow::Result;

use super::script;

#[test]
fn a_write_that_is_refused_with_ebadf_is_a_failure() -> Result<()> {
    script(
        "put dump.sql; cairn backup dump.sql
        fails cairn dump latest $W/dump.sql 1</dev/null; fails cairn snapshots 1</dev/null",
    )
}

#[test]
fn an_error_at_closing_is_a_failure_and_nothing_is_closed_before_the_end() -> Result<()> {
    script(
        r#"put dump.sql; cairn backup dump.sql; touch out
        fails strace -f -o ../trace -P $W/out -e inject=close:error=EIO "$0" dump latest $W/dump.sql >>out
        grep -E 'write|close' ../trace | head -n 1 | grep write"#,
    )
}

#[test]
fn flaws_in_json_are_spelt_as_names_are() -> Result<()> {
    script(
        r#"put home/notes; cairn --json backup home "$(printf 'a\nb')" 'a\nb' >../said || [ $? = 3 ]
        holds '.flaws | map(.path) | unique | length == 2' <../said"#,
    )
}

#[test]
fn damage_on_the_way_to_a_folder_fails_its_reader_and_a_wrong_path_writes_nothing() -> Result<()> {
    script(
        r#"put home/ann/notes; cairn backup home; [ $(cairn dump latest $W/typo | wc -c) = 0 ]
        for volume in $(find ../cluster -name '*.volume'); do
            printf rot | dd of=$volume bs=1 seek=300 conv=notrunc,fsync
        done
        find ../cluster -path '*/copies/*' -type f -delete
        cairn dump latest $W/home/ann | fails bsdtar -tf -"#,
    )
}

/// Each test reads a quarter of the file, so all would miss the damage once in 10^12 runs.
#[test]
fn a_test_restore_reaches_the_end_of_a_file_that_is_too_large_to_read() -> Result<()> {
    script(
        r#"head -c 8M /dev/urandom >dump.sql; cairn backup dump.sql; cairn job test --size 2MiB
        volume=$(find ../cluster -name '*.volume' -size +7M)
        printf rot | dd of=$volume bs=1 seek=7M conv=notrunc,fsync
        for try in $(seq 100); do cairn job test --size 2MiB >../said || break; done; grep dump.sql ../said"#,
    )
}
