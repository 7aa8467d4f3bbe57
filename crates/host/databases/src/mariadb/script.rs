//! The SQL for one database's part in a [switch](super::switch).
//!
//! A table never has its own name while it lacks a trigger or a default. The server moves no trigger to another database, and renames
//! nothing under `LOCK TABLES`, but a rename within a database takes the triggers along. So such a table is *hidden* under another name
//! before its triggers go, and the one that replaces it is *shown* once it has them. Writes fail meanwhile, also after a crash.
//!
//! No statement that renames a table with triggers renames anything else. If its session is killed midway, the server takes back the
//! renames before, and empties those tables' files of triggers as it does.

use std::collections::BTreeMap;

use cairn_core::Result;

use super::{
    Session, bytes_literal, literal, name, names,
    objects::{Object, account},
    tables::Listed,
    text_of,
};
use crate::restore::record::{Record, Swap};

/// It moves with the tables, and so shows whether they have.
pub const MARKER: &str = "cairn-marker";
/// The name of a hidden table begins with this.
pub const HIDDEN: &str = "cairn_hidden_";
/// A procedure that runs one statement with a customer's rights.
const RUNNER: &str = "cairn-runner";
/// A step that gave up on a lock would let a table be shown without what that step makes.
const PATIENT: &str = "SET lock_wait_timeout = 300;";
const IMPATIENT: &str = "SET lock_wait_timeout = 10;";
/// The number of the server's error.
const LOCK_TIMEOUT: u16 = 1205;

/// What a copy of a database lacks if it is from the midst of a swap.
pub fn lack_of_hidden(table: &str) -> String {
    format!("the name and triggers of {}, which a restore was swapping just then", name(table))
}

/// What ends the swaps of some databases, one way or the other. It passes over errors.
#[derive(Default)]
pub struct Steps {
    /// These come first, and leave all tables under their own names.
    pub tables: String,
    /// Each is a condition that says whether a view exists, and what makes it.
    views: Vec<(String, String)>,
    pub rest: String,
}

impl Steps {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.views.is_empty() && self.rest.is_empty()
    }

    /// A view may read a view of any database, so they go round until no more of them can be made.
    pub fn into_sql(self) -> String {
        let (all, tables, rest) = (self.views.len() + 1, self.tables, self.rest);
        let views = String::from_iter(self.views.iter().map(|(exists, making)| {
            format!("IF earlier = {all} OR NOT {exists} THEN {making} SET lacking = lacking + (NOT {exists}); END IF;")
        }));
        format!(
            "BEGIN DECLARE earlier, lacking INT DEFAULT {all}; DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; {tables}
                REPEAT SET earlier = lacking; SET lacking = 0; {views} UNTIL lacking = 0 OR lacking >= earlier END REPEAT; {rest}
            END;"
        )
    }
}

pub struct Script<'r> {
    swap: &'r Swap,
    user: Option<&'r str>,
    /// The table of each trigger and default, by that object's statement.
    tables: BTreeMap<&'r [u8], String>,
    /// The hidden name of each of those tables.
    hidden: BTreeMap<String, String>,
}

impl<'r> Script<'r> {
    pub fn new(session: &mut Session, record: &'r Record, swap: &'r Swap) -> Result<Self> {
        let (mut tables, mut hidden) = (BTreeMap::new(), BTreeMap::new());
        for object in swap.former.iter().chain(&swap.next).flat_map(|it| &it.objects) {
            let Some(at) = object.place_of_table() else { continue };
            let quoted = &object.create.0[at];
            let quoted = match quoted.is_ascii() || object.charset.is_empty() {
                true => text_of(quoted),
                false => session.text(&format!(
                    "SELECT CONVERT(CONVERT({} USING {}) USING utf8mb4)",
                    bytes_literal(quoted),
                    name(&object.charset)
                ))?,
            };
            let inside = quoted.strip_prefix('`').and_then(|rest| rest.strip_suffix('`'));
            let table = inside.unwrap_or(&quoted).replace("``", "`");
            // The hash tells the tables apart, and the rest tells a person which one it is.
            let start = String::from_iter(table.chars().filter(char::is_ascii_alphanumeric).take(24));
            let hash = crate::short_hash(format!("{}/{table}", record.id));
            hidden.insert(table.clone(), format!("{HIDDEN}{hash}_{}", start.to_ascii_lowercase()));
            tables.insert(&*object.create.0, table);
        }
        Ok(Self { swap, user: record.user.as_deref(), tables, hidden })
    }

    fn live(&self, table: &str) -> String {
        names(&self.swap.name, table)
    }

    /// Where a table of the live database is while the swap lasts.
    fn place(&self, table: &str) -> String {
        self.live(self.hidden.get(table).map_or(table, |hidden| hidden))
    }

    fn former(&self) -> impl Iterator<Item = &'r Object> + Clone {
        self.swap.former.iter().flat_map(|it| &it.objects)
    }

    /// Comes before all else. It adds the seconds that it waits for locks to the variable `waited`, and gives up at ten.
    pub fn hiding(&self, former: &[Listed]) -> String {
        let hide = |table: &Listed| {
            let rename = format!("RENAME TABLE {} TO {}", self.live(&table.name), self.place(&table.name));
            format!(
                "BEGIN DECLARE EXIT HANDLER FOR {LOCK_TIMEOUT} BEGIN
                    IF waited >= 10 THEN RESIGNAL; END IF;
                    SET waited = waited - UNIX_TIMESTAMP(SYSDATE(6));
                    SET STATEMENT lock_wait_timeout = 2 FOR {rename};
                    SET waited = waited + UNIX_TIMESTAMP(SYSDATE(6));
                 END; SET STATEMENT lock_wait_timeout = 0 FOR {rename}; END;"
            )
        };
        former.iter().filter(|it| !it.is_view() && self.hidden.contains_key(&it.name)).map(hide).collect()
    }

    /// Drops what stands in the way of the moves.
    pub fn clearing(&self) -> String {
        let dropped = self.former().filter(|it| it.holds_tables()).map(|it| self.dropping(it));
        let live = name(&self.swap.name);
        format!("CREATE DATABASE IF NOT EXISTS {live}; {} {}", self.runner(), String::from_iter(dropped))
    }

    /// The parts of the `RENAME TABLE` that puts the new state in place.
    pub fn moves(&self, former: &[Listed], next: &[Listed]) -> Vec<String> {
        let Swap { staging, kept, untouched, .. } = self.swap;
        let moves = |it: &&Listed| !it.is_view() && it.name != MARKER && !untouched.contains(&it.name);
        let leaving = former.iter().filter(moves).map(|it| [self.place(&it.name), names(kept, &it.name)]);
        let coming = next.iter().filter(moves).map(|it| [names(staging, &it.name), self.place(&it.name)]);
        let marker = [names(staging, MARKER), names(kept, MARKER)];
        leaving.chain(coming).chain([marker]).map(|pair| pair.join(" TO ")).collect()
    }

    /// What still exists stays as it is.
    pub fn reversing(&self, steps: &mut Steps) {
        steps.tables += &self.showing(self.former(), |object| object.create.0.clone());
        for object in self.former().filter(|object| object.holds_tables()) {
            self.add(steps, object, &object.create.0);
        }
        steps.rest += &self.without_runner();
    }

    /// It may be run again, until the staging database has gone.
    pub fn finishing(&self, steps: &mut Steps) {
        let (live, is_hidden) = (name(&self.swap.name), self.is_any_hidden());
        match &self.swap.next {
            Some(next) => {
                steps.tables += &format!("IF {is_hidden} THEN {PATIENT} END IF;");
                steps.tables += &execute(format!(
                    "ALTER DATABASE {live} COLLATE {} COMMENT {}",
                    literal(&next.collation),
                    literal(&next.comment)
                ));
                let stays = |old: &Object| {
                    next.objects.iter().any(|new| (&new.kind, &new.name) == (&old.kind, &old.name))
                };
                let gone = self.former().filter(|old| !old.holds_tables() && !stays(old));
                steps.tables.extend(gone.map(|old| self.dropping(old)));
                let is_there = |new: &Object| !new.holds_tables() && self.former().any(|old| old == new);
                for new in next.objects.iter().filter(|new| !is_there(new) && new.place_of_table().is_none())
                {
                    self.add(steps, new, &new.replacing());
                }
                steps.tables += &self.showing(next.objects.iter(), Object::replacing);
                steps.rest += &self.without_runner();
            }
            None => steps.tables += &format!("DROP DATABASE IF EXISTS {live};"),
        }
        let (marker, staging) = (names(&self.swap.kept, MARKER), name(&self.swap.staging));
        steps.rest += &format!(
            "IF NOT {is_hidden} THEN DROP TABLE IF EXISTS {marker}; DROP DATABASE {staging}; END IF;"
        );
    }

    /// A trigger may call a routine. A view can't be made of a hidden table, and an event may write to one.
    fn add(&self, steps: &mut Steps, object: &Object, statement: &[u8]) {
        let making = self.making(object, statement);
        match &*object.kind {
            "VIEW" => steps.views.push((self.has_any([&object.name]), making)),
            "EVENT" => steps.rest += &making,
            _ => steps.tables += &making,
        }
    }

    /// Makes those of `objects` that belong to hidden tables, and then shows the tables.
    fn showing<'o>(
        &self,
        objects: impl Iterator<Item = &'o Object>,
        statement: impl Fn(&Object) -> Vec<u8>,
    ) -> String {
        if self.hidden.is_empty() {
            return String::new();
        }
        let mut script = String::from(PATIENT);
        for object in objects {
            let Some(at) = object.place_of_table() else { continue };
            let mut moved = object.clone();
            moved.create.0.splice(at, name(&self.hidden[&self.tables[&*object.create.0]]).into_bytes());
            script += &self.making(object, &statement(&moved));
        }
        let show = |(table, hidden): (&String, &String)| {
            format!("RENAME TABLE IF EXISTS {} TO {};", self.live(hidden), self.live(table))
        };
        // The server locks the new name even if there is nothing to rename, and that table's readers would queue behind it.
        let show_if_hidden =
            |pair @ (_, hidden)| format!("IF {} THEN {} END IF;", self.has_any([hidden]), show(pair));
        script.extend(self.hidden.iter().map(show_if_hidden));
        // That fails if an application has made a table anew on finding it missing, and it may do so again.
        script += "SET lock_wait_timeout = 30;";
        for pair @ (table, hidden) in &self.hidden {
            let (is_hidden, is_taken, show) = (self.has_any([hidden]), self.has_any([table]), show(pair));
            let (taken, database) = (self.live(table), name(&self.swap.name));
            let set_aside = format!("RENAME TABLE IF EXISTS {taken} TO {database}.{}", aside_of(hidden));
            script += &format!(
                "IF {is_hidden} THEN FOR try IN 1..9 DO IF {is_hidden} THEN
                    IF {is_taken} THEN EXECUTE IMMEDIATE CONCAT({}, try); END IF; {show}
                 END IF; END FOR; END IF;",
                bytes_literal(set_aside.as_bytes())
            );
        }
        format!("IF {} THEN {script} END IF; {IMPATIENT}", self.is_any_hidden())
    }

    /// A condition in SQL.
    pub fn is_any_hidden(&self) -> String {
        self.has_any(self.hidden.values())
    }

    fn has_any<'h>(&self, tables: impl IntoIterator<Item = &'h String>) -> String {
        let tables = Vec::from_iter(tables.into_iter().map(|table| literal(table))).join(", ");
        let asked = format!(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = {}",
            literal(&self.swap.name)
        );
        match tables.is_empty() {
            true => "FALSE".into(),
            false => format!("EXISTS ({asked} AND table_name IN ({tables}))"),
        }
    }

    /// Names those of the live database's `tables` that had taken the name of a hidden one.
    pub fn set_aside(&self, tables: &[Listed]) -> Vec<String> {
        let taken = self.hidden.iter().flat_map(|(table, hidden)| {
            let start = aside_of(hidden);
            tables.iter().filter(move |it| it.name.starts_with(&start)).map(move |it| (table, &it.name))
        });
        let describe = |(table, aside): (&String, &String)| {
            format!(
                "the {} that another session made during the swap, which is now {}",
                name(table),
                self.live(aside)
            )
        };
        taken.map(describe).collect()
    }

    pub fn runner(&self) -> String {
        let make = |user| {
            execute(format!(
                "CREATE OR REPLACE DEFINER = {} PROCEDURE {} (m TEXT, c TEXT, k TEXT, z TEXT, s LONGBLOB) SQL SECURITY DEFINER BEGIN
                    SET sql_mode = m, character_set_client = c, collation_connection = k, time_zone = z; EXECUTE IMMEDIATE s;
                 END",
                account(user),
                self.live(RUNNER)
            ))
        };
        self.user.map(make).unwrap_or_default()
    }

    pub fn without_runner(&self) -> String {
        self.user
            .map(|_| execute(format!("DROP PROCEDURE IF EXISTS {}", self.live(RUNNER))))
            .unwrap_or_default()
    }

    fn dropping(&self, object: &Object) -> String {
        execute(format!("DROP {} IF EXISTS {}", object.kind, self.live(&object.name)))
    }

    pub fn making(&self, object: &Object, statement: &[u8]) -> String {
        making(&self.swap.name, object, statement, self.user.is_some())
    }
}

/// A digit follows this in the name of a table that is set aside. It needs no quotes.
fn aside_of(hidden: &str) -> String {
    hidden.replacen(HIDDEN, "cairn_aside_", 1) + "_"
}

fn execute(statement: impl AsRef<[u8]>) -> String {
    format!("EXECUTE IMMEDIATE {};", bytes_literal(statement.as_ref()))
}

/// A part of a compound statement, which makes the object in `database`.
pub fn making(database: &str, object: &Object, statement: &[u8], is_customers: bool) -> String {
    let [sql_mode, charset, collation, time_zone] = object.settings();
    let settings = match is_customers {
        true => format!(
            "CALL {}({sql_mode}, {charset}, {collation}, {time_zone}, {});",
            names(database, RUNNER),
            bytes_literal(statement)
        ),
        false => format!(
            "{} SET sql_mode = {sql_mode}, character_set_client = {charset}, collation_connection = {collation}, time_zone = {time_zone}; {}",
            execute(format!("USE {}", name(database))),
            execute(statement)
        ),
    };
    format!(
        "{settings} SET sql_mode = '', character_set_client = utf8mb4, collation_connection = utf8mb4_general_ci;"
    )
}
