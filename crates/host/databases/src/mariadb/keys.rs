//! Foreign keys that refer to another database. A key follows its parent table through a rename, also into the copy that is kept.

use cairn_core::Result;

use super::{
    Session, name, names,
    tables::Listed,
    text_of,
    tokens::{Token, tokens},
};
use crate::{layout, restore::record::Swap};

/// Has the keys of the staging databases refer to the tables that will be live after the swaps.
pub fn aim_at_next_state(session: &mut Session, swaps: &[Swap]) -> Result<()> {
    let (present, mut pairs) = (session.databases()?, session.foreign_keys_across()?);
    pairs.retain(|[child, _]| swaps.iter().any(|swap| swap.staging == *child));
    pairs.sort();
    pairs.dedup();
    for [child, parent] in &pairs {
        let mut known = present.iter().chain(swaps.iter().map(|swap| &swap.name));
        let original = known.find(|it| parent.starts_with(&layout::start_of_copies(it))).unwrap_or(parent);
        let next = swaps.iter().find(|swap| swap.name == *original).map_or(original, |swap| &swap.staging);
        if next != parent {
            for table in Listed::all(session, child)?.iter().filter(|table| table.engine == "InnoDB") {
                redirect(session, &names(child, &table.name), parent, next)?;
            }
        }
    }
    Ok(())
}

fn redirect(session: &mut Session, table: &str, from: &str, to: &str) -> Result<()> {
    let create = session.bytes(&format!("SHOW CREATE TABLE {table}"))?.concat().pop().unwrap_or_default();
    let (words, from) = (tokens(&create), name(from));
    let is_parent = |it: &&[Token]| it[0].is("REFERENCES") && it[1].text == from.as_bytes() && it[2].is(".");
    for part in words.split(|word| word.depth == 0 || word.depth == 1 && word.is(",")) {
        let ([first, key, .., last], Some([_, parent, _])) = (part, part.windows(3).find(is_parent)) else {
            continue;
        };
        let [before, after] =
            [first.at.start..parent.at.start, parent.at.end..last.at.end].map(|at| text_of(&create[at]));
        let change = format!("SET STATEMENT foreign_key_checks = 0 FOR ALTER TABLE {table}");
        session.run(&format!(
            "BEGIN NOT ATOMIC {change} DROP FOREIGN KEY {}; {change} ADD {before}{}{after}; END",
            text_of(key.text),
            name(to)
        ))?;
    }
    Ok(())
}
