//! What a database has besides its tables: its collation, routines, views, triggers and events.

use std::ops::Range;

use cairn_core::{ErrorCode, Result, error};
use serde::{Deserialize, Serialize};

use super::{SYSTEM, Session, bytes_literal, literal, name, names, text_of, tokens::tokens};

/// A statement, which is in its author's character set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "Written", from = "Written")]
pub struct Statement(pub Vec<u8>);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Written {
    Text(String),
    Bytes(Vec<u8>),
}

impl From<Statement> for Written {
    fn from(Statement(bytes): Statement) -> Self {
        String::from_utf8(bytes).map_or_else(|other| Self::Bytes(other.into_bytes()), Self::Text)
    }
}

impl From<Written> for Statement {
    fn from(written: Written) -> Self {
        match written {
            Written::Text(text) => Self(text.into()),
            Written::Bytes(bytes) => Self(bytes),
        }
    }
}

/// A stored format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    pub collation: String,
    pub comment: String,
    /// In an order in which they can be made.
    pub objects: Vec<Object>,
    /// The names of the objects that couldn't be read, each with the reason.
    pub unread: Vec<[String; 2]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Object {
    /// The word for it in SQL, such as `VIEW`. [`DEFAULT`] is a column's default that draws on a sequence.
    pub kind: String,
    pub name: String,
    /// As `user@host`.
    pub definer: String,
    pub create: Statement,
    pub sql_mode: String,
    pub charset: String,
    pub collation: String,
    pub time_zone: String,
}

pub const DEFAULT: &str = "DEFAULT";

impl Object {
    /// The settings under which it is made, as SQL.
    pub fn settings(&self) -> [String; 4] {
        let or = |value: &str, default| literal(if value.is_empty() { default } else { value });
        let collation = or(&self.collation, "utf8mb4_general_ci");
        [literal(&self.sql_mode), or(&self.charset, "utf8mb4"), collation, or(&self.time_zone, "+00:00")]
    }

    /// A routine that is replaced, and not dropped, keeps the grants on it.
    pub fn replacing(&self) -> Vec<u8> {
        let rest = self.create.0.strip_prefix(b"CREATE ");
        rest.map_or(self.create.0.clone(), |rest| [b"CREATE OR REPLACE ", rest].concat())
    }

    pub fn describe(&self) -> String {
        match &*self.kind {
            DEFAULT => format!("the default of {}", self.name),
            kind => format!("the {} {}", kind.to_lowercase(), name(&self.name)),
        }
    }

    /// Whether it stands in the way of moving a table.
    pub fn holds_tables(&self) -> bool {
        self.kind == "TRIGGER" || self.kind == "VIEW"
    }

    /// Where its statement names the table whose writes it acts on, if it is a trigger or a default.
    pub fn place_of_table(&self) -> Option<Range<usize>> {
        let words = tokens(&self.create.0);
        let table = match &*self.kind {
            "TRIGGER" => words.windows(3).find(|it| it[1].is("FOR") && it[2].is("EACH"))?.first(),
            DEFAULT => words.get(2),
            _ => None,
        };
        table.map(|word| word.at.clone())
    }

    /// Returns whether it was an event that would have run.
    pub fn disable(&mut self) -> bool {
        let words = tokens(&self.create.0);
        let word = words.iter().take_while(|word| !word.is("DO")).find(|word| word.is("ENABLE"));
        let Some(at) = word.filter(|_| self.kind == "EVENT").map(|word| word.at.clone()) else {
            return false;
        };
        self.create.0.splice(at, *b"DISABLE");
        true
    }
}

impl Definition {
    /// `None` if there is no such database. It becomes the session's default.
    pub fn read(session: &mut Session, database: &str, views: &[String]) -> Result<Option<Self>> {
        let text = literal(database);
        let asked = format!(
            "SELECT default_collation_name, schema_comment FROM information_schema.schemata WHERE schema_name = {text}"
        );
        let Some([collation, comment]) = session.rows(&asked)?.pop() else { return Ok(None) };
        let mut definition = Self { collation, comment, ..Self::default() };
        // A view then names its tables without their database.
        session.run(&format!("USE {}", name(database)))?;
        if database == SYSTEM {
            return Ok(Some(definition));
        }
        let mut listed = session.rows(&format!(
            "SELECT type, name, definer, '' FROM mysql.proc WHERE db = {text} ORDER BY BINARY type, name"
        ))?;
        listed.extend(views.iter().map(|view| ["VIEW".into(), view.clone(), String::new(), String::new()]));
        listed.extend(session.rows(&format!(
            "SELECT 'TRIGGER', trigger_name, definer, CONCAT(action_timing, ' ', event_manipulation, ' ON `',
                REPLACE(event_object_table, '`', '``'), '`') FROM information_schema.triggers WHERE event_object_schema = {text}
             ORDER BY event_object_table, action_timing, event_manipulation, action_order"
        ))?);
        listed.extend(session.rows(&format!(
            "SELECT 'EVENT', name, definer, '' FROM mysql.event WHERE db = {text} ORDER BY name"
        ))?);
        for listed in listed {
            match read_object(session, database, &listed) {
                Ok(object) => definition.objects.push(object),
                Err(cause) if cause.code == ErrorCode::Io => {
                    definition.unread.push([listed[1].clone(), cause.message])
                }
                Err(cause) => return Err(cause),
            }
        }
        let views = definition.objects.iter().position(|it| it.kind == "VIEW").unwrap_or_default();
        let count = definition.objects.iter().filter(|it| it.kind == "VIEW").count();
        put_needed_first(&mut definition.objects[views..views + count]);
        Ok(Some(definition))
    }
}

fn read_object(
    session: &mut Session,
    database: &str,
    [kind, object, definer, firing]: &[String; 4],
) -> Result<Object> {
    let row =
        session.bytes(&format!("SHOW CREATE {kind} {}", names(database, object)))?.pop().unwrap_or_default();
    let (create, sql_mode, time_zone, charset) = match (&**kind, &row[..]) {
        ("VIEW", [_, create, rest @ ..]) => (create, &[][..], &[][..], rest),
        ("EVENT", [_, sql_mode, zone, create, rest @ ..]) => (create, &sql_mode[..], &zone[..], rest),
        (_, [_, sql_mode, create, rest @ ..]) => (create, &sql_mode[..], &[][..], rest),
        _ => return Err(error!(Io, "the server doesn't show it")),
    };
    let [charset, collation] = [0, 1].map(|at| charset.get(at).map(|it| text_of(it)).unwrap_or_default());
    let (words, mut definer, mut create) = (tokens(create), definer.clone(), create.clone());
    if kind == "VIEW" {
        let at = words.iter().position(|word| word.is("DEFINER")).unwrap_or_default();
        let parts = words[at + 2..].iter().take_while(|word| !word.is("SQL"));
        definer = parts.map(|word| text_of(word.text).trim_matches('`').replace("``", "`")).collect();
    } else if kind == "TRIGGER" {
        // Its author may have named the database, and a copy under another name would then put it on the original's table.
        let row = words.windows(2).find(|two| two[0].is("EACH") && two[1].is("ROW"));
        let body = row.ok_or_else(|| error!(Io, "its definition can't be understood"))?[1].at.end;
        let head =
            format!("CREATE DEFINER={} TRIGGER {} {firing} FOR EACH ROW", account(&definer), name(object));
        let head =
            format!("SELECT CONVERT(_utf8mb4 {} USING {})", bytes_literal(head.as_bytes()), name(&charset));
        create = [&session.bytes(&head)?.concat().concat(), &create[body..]].concat();
    }
    // A replay adds this mode to each session's, and it changes nothing that a restore keeps.
    let sql_mode =
        Vec::from_iter(text_of(sql_mode).split(',').filter(|mode| *mode != "NO_DIR_IN_CREATE")).join(",");
    let (time_zone, create) = (text_of(time_zone), Statement(create));
    Ok(Object {
        kind: kind.clone(),
        name: object.clone(),
        definer,
        create,
        sql_mode,
        charset,
        collation,
        time_zone,
    })
}

/// `user@host` as SQL. A role has no host.
pub fn account(text: &str) -> String {
    match text.rsplit_once('@') {
        Some((user, "")) => name(user),
        Some((user, host)) => format!("{}@{}", name(user), name(host)),
        None => name(text),
    }
}

/// A view comes after those that it reads from.
fn put_needed_first(views: &mut [Object]) {
    let reads = |view: &Object, other: &Object| {
        let (words, wanted) = (tokens(&view.create.0), name(&other.name));
        let is_before_table = |word: &super::tokens::Token| {
            ["from", "join", "straight_join", "(", "."].iter().any(|it| word.is(it))
        };
        let is_table = |at: usize| {
            is_before_table(&words[at - 1]) && !words.get(at + 1).is_some_and(|next| next.is("."))
        };
        view.name != other.name
            && (1..words.len()).any(|at| words[at].text == wanted.as_bytes() && is_table(at))
    };
    for done in 0..views.len() {
        let rest = &mut views[done..];
        let ready = rest.iter().position(|view| !rest.iter().any(|other| reads(view, other)));
        rest[..=ready.unwrap_or_default()].rotate_right(1);
    }
}
