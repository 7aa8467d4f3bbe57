//! How many requests a restore makes before it has anything to write.

use anyhow::Result;

use super::script;

/// Finding `latest`, counting the files and restoring them each follow the path.
#[test]
fn a_restore_reads_no_tree_twice() -> Result<()> {
    script(
        r#"deep=src/$(seq -s/ 20); mkdir -p $deep/a $deep/b; touch $deep/a/one $deep/b/two; cairn backup src
        levels=$(echo $W/$deep | tr -cd / | wc -c)
        "$0" --log-level trace restore latest ../out --path $W/$deep 2>../log; diff -r src ../out/$W/src
        reads=$(grep -c 'method="store.read"' ../log); [ $reads -gt 0 ]; [ $reads -le $((levels + 4)) ]
        [ $(grep -c 'method="index.locate"' ../log) -le $((levels + 4)) ]"#,
    )
}
