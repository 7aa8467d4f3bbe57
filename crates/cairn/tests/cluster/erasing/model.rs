//! Random histories of erasures, undos, purges, holds and pushes, against a small model.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec},
};

use crate::{
    mirror::{in_folder, push},
    text,
};

const CUSTOMERS: [&str; 3] = ["acme", "bolt", "cork"];
const STEPS: usize = 45;
const MOST_SNAPSHOTS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Listed,
    Trash,
    Gone,
}

struct Snapshot {
    id: String,
    place: Place,
    is_held: bool,
    is_mirrored: bool,
    /// The erasures in force, oldest first, each with whether the version before it is kept.
    erasures: Vec<(&'static str, bool)>,
}

impl Snapshot {
    fn shows(&self) -> BTreeSet<&'static str> {
        CUSTOMERS.into_iter().filter(|name| self.erasures.iter().all(|(erased, _)| erased != name)).collect()
    }
}

#[derive(Default)]
struct Model(Vec<Snapshot>);

impl Model {
    fn kept(&mut self) -> impl Iterator<Item = &mut Snapshot> {
        self.0.iter_mut().filter(|snapshot| snapshot.place != Place::Gone)
    }

    /// Says whether no snapshot shows the customer afterwards.
    fn erase(&mut self, customer: &'static str) -> bool {
        self.kept()
            .filter(|it| it.shows().contains(customer))
            .for_each(|it| it.erasures.push((customer, true)));
        !self.0.iter().any(|it| it.is_mirrored && it.shows().contains(customer))
    }

    /// Returns the exit code, if anything comes back.
    fn undo(&mut self, customer: &'static str) -> Option<i32> {
        if self.kept().any(|it| it.erasures.iter().rev().skip(1).any(|&erasure| erasure == (customer, true)))
        {
            return None;
        }
        let is_late = self.kept().any(|it| it.erasures.last() == Some(&(customer, false)));
        let undone =
            self.kept().filter_map(|it| it.erasures.pop_if(|last| *last == (customer, true))).count();
        (undone > 0).then_some(if is_late { 3 } else { 0 })
    }

    fn purge(&mut self) {
        for snapshot in self.kept().filter(|it| !it.is_held) {
            snapshot.erasures.iter_mut().for_each(|(_, is_kept)| *is_kept = false);
            if snapshot.place == Place::Trash {
                snapshot.place = Place::Gone;
            }
        }
    }

    /// The customers that an undo may bring back, each with the number of its snapshots.
    fn pending(&mut self) -> BTreeMap<String, u64> {
        let mut pending = BTreeMap::new();
        for (customer, _) in self.kept().flat_map(|it| it.erasures.clone()).filter(|(_, is_kept)| *is_kept) {
            *pending.entry(customer.into()).or_default() += 1;
        }
        pending
    }
}

fn shown(admin: &Client, id: &str, homes: &str, options: &[&str]) -> Result<BTreeSet<&'static str>> {
    let listing = admin.run(&[&["ls", id, homes], options].concat())?.ok()?.stdout;
    Ok(CUSTOMERS
        .into_iter()
        .filter(|name| listing.lines().any(|line| line.trim_end_matches('/').ends_with(name)))
        .collect())
}

fn run_history(seed: u64) -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let (homes, mut dice, mut model) =
        (cluster.path("home"), fastrand::Rng::with_seed(seed), Model::default());
    CUSTOMERS.iter().try_for_each(|name| write(&homes.join(name).join("file"), name.as_bytes()))?;
    for step in 0..STEPS {
        let (customer, chosen) = (CUSTOMERS[dice.usize(..CUSTOMERS.len())], dice.usize(..MOST_SNAPSHOTS));
        let erase =
            |option| admin.run(&["erase", "--host=web", "--path", text(&homes.join(customer)), option]);
        let deed = if step < 2 { 0 } else { dice.usize(..14) };
        let count = model.0.len();
        // The first stays listed, so that the host never runs out of snapshots.
        let listed = model.0.get_mut(chosen).filter(|it| it.place == Place::Listed);
        match (deed, listed) {
            (0, _) if count < MOST_SNAPSHOTS => {
                write(&homes.join("night"), step.to_string().as_bytes())?;
                let (id, place) = (host.snapshot(&homes)?, Place::Listed);
                model.0.push(Snapshot {
                    id,
                    place,
                    is_held: false,
                    is_mirrored: false,
                    erasures: Vec::new(),
                });
            }
            (1..=3, _) => {
                let (erased, is_complete) = (erase("--yes")?, model.erase(customer));
                let has_purged = model.0.iter().any(|it| it.is_mirrored && it.place == Place::Gone);
                // After a purge it may doubt a snapshot that only the mirror has, and may no longer know the path.
                let was_forgotten = erased.stderr.contains("no snapshot of web has")
                    && !model.pending().contains_key(customer);
                let is_right = match erased.code {
                    Some(0) => is_complete,
                    Some(3) => has_purged,
                    _ => was_forgotten,
                };
                assert!(is_right, "step {step}: {erased:?}");
            }
            (4..=8, _) => {
                let undone = erase("--undo")?;
                let lacks = |it: &Snapshot| it.place != Place::Gone && !it.shows().contains(customer);
                match model.undo(customer) {
                    Some(code) => assert_eq!(undone.code, Some(code), "step {step}: {undone:?}"),
                    None => assert!(
                        undone.code != Some(0) || !model.0.iter().any(lacks),
                        "step {step}: {undone:?}"
                    ),
                }
            }
            (9, _) => {
                admin.run(&["gc", "--grace", "0s"])?.ok()?;
                model.purge();
            }
            (10, Some(snapshot)) => {
                let (name, id) = (format!("case-{chosen}"), &*snapshot.id);
                match snapshot.is_held {
                    true => admin.run(&["hold", "release", &name])?.ok()?,
                    false => admin.run(&["hold", "add", &name, id])?.ok()?,
                };
                snapshot.is_held = !snapshot.is_held;
            }
            (11, Some(snapshot)) if chosen > 0 && !snapshot.is_held => {
                admin.run(&["forget", &snapshot.id])?.ok()?;
                snapshot.place = Place::Trash;
            }
            (12..=13, _) => {
                push(admin, &url, &[])?;
                model.0.iter_mut().for_each(|it| it.is_mirrored |= it.place == Place::Listed);
            }
            _ => continue,
        }
        for snapshot in &model.0 {
            let places =
                [(snapshot.place == Place::Listed, &[][..]), (snapshot.is_mirrored, &["--mirror", &url])];
            for (_, options) in places.into_iter().filter(|(is_there, _)| *is_there) {
                let shown = shown(admin, &snapshot.id, text(&homes), options)?;
                assert_eq!(shown, snapshot.shows(), "step {step}, deed {deed} of {customer}, {options:?}");
            }
        }
        let offered = admin.json(&["erase", "--host=web", "--list"])?;
        let offer = |it: &serde_json::Value| {
            let paths = it["paths"].as_array()?.iter().filter_map(|path| path.as_str()?.rsplit('/').next());
            Some((Vec::from_iter(paths).join(" "), it["snapshots"].as_u64()?))
        };
        let offered =
            offered.as_array().context("no list")?.iter().map(offer).collect::<Option<BTreeMap<_, _>>>();
        assert_eq!(offered, Some(model.pending()), "step {step}, deed {deed} of {customer}");
    }
    Ok(())
}

#[test]
fn random_histories_1_and_2_follow_the_model() -> Result<()> {
    [1, 2].into_iter().try_for_each(run_history)
}

#[test]
fn random_histories_3_and_4_follow_the_model() -> Result<()> {
    [3, 4].into_iter().try_for_each(run_history)
}

#[test]
fn random_histories_5_and_6_follow_the_model() -> Result<()> {
    [5, 6].into_iter().try_for_each(run_history)
}
