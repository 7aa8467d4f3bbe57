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
        jq -e '.flaws | map(.path) | unique | length == 2' ../said"#,
    )
}
