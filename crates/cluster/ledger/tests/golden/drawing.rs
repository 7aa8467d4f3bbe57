//! Drawing the commands of the newest level's logs.

use std::collections::BTreeSet;

use cairn_core::{Build, LedgerId, Level, NodeId, Principal, SourceId, Timestamp};
use cairn_ledger::{Command, Intent, Ledger, Link, NodeState, Proposal, SlotMove, Subject, changes::Ticket};
use cairn_ledger_policy as policy;
use cairn_world::Dice;

use crate::{apply, command_names, erasure, name_of, roles, script};

/// The mixed log draws from the arms of [`added_since_level_1`] below this.
const MIXED_ARMS: usize = 70;
/// A new arm takes a free number below this, and so changes only its own subject's log.
const ALL_ARMS: usize = 128;

/// A subject's log has its own commands among those of level 1. `None` mixes all subjects.
pub fn log_of(subject: Option<Subject>) -> String {
    let (dice, mut lines, mut accepted) = (Dice::new(1), Vec::new(), BTreeSet::new());
    let share = if subject.is_some() { 4 } else { 1 };
    // It has a part of its own.
    accepted.insert("Revise".to_owned());
    let mut run = |mut ledger: Ledger, count: usize| {
        lines.push(format!("state {}", hex::encode(ledger.encode())));
        for left in (0..count / share).rev() {
            let draw = || draw(&ledger, &dice, subject);
            // Now and then it looks for a command that has yet to succeed, so that the log has them all.
            let tries = if dice.chance(0.2) { 100 } else { 0 };
            let mut drawn = std::iter::repeat_with(draw).take(tries);
            let drawn = drawn.find(|(_, it)| !accepted.contains(&name_of(it))).unwrap_or_else(draw);
            let (by, command) = if left == 0 { (Principal::Admin, Command::Halt) } else { drawn };
            let command = match command {
                // It takes no roll of the dice, which would change all that follows.
                Command::SetQuota { host, .. } if left % 2 == 0 => {
                    Command::AllowImports { host, is_allowed: true }
                }
                Command::Condemn { collector, victims } if dice.chance(0.5) => {
                    Command::CondemnListed { collector, victims: victims.into_iter().collect() }
                }
                other => other,
            };
            let Ok(decision) = policy::decide(&ledger, &Default::default(), by, &command, 0) else {
                continue;
            };
            let link = match command {
                Command::Checkpoint { writer, .. } => {
                    let recorded = ledger.writer(writer).and_then(|writer| writer.history);
                    Some(Link::new(
                        writer,
                        recorded.filter(|_| dice.chance(0.9)).unwrap_or_default(),
                        &command,
                    ))
                }
                _ => None,
            };
            let proposal = Proposal {
                ticket: command.is_change().then(|| Ticket { term: 1, number: ledger.position().0 }),
                by,
                time: Timestamp(ledger.position().0 % 100_000),
                command,
                decision,
                link,
                age: cairn_ledger::Age(ledger.position().0),
            };
            let line = apply(&mut ledger, &proposal.encode(Level::NEWEST).unwrap());
            accepted.extend(line.split_once(" Ok ").map(|(name, _)| name.to_owned()));
            lines.push(line);
        }
        (ledger, accepted.len() == command_names().len())
    };
    run(script::founded(9, 4), 700);
    let (lost, _) = run(script::founded(3, 1), 400);
    let mut remnant = lost.remnant();
    remnant.predecessors.insert(std::mem::replace(&mut remnant.map.ledger, LedgerId(8)));
    run(Ledger::succeeding(remnant, &lost.inventory(), lost.last_writer()).unwrap(), 300);
    run(script::founded(3, 1).awaiting_fill(lost.remnant(), lost.last_writer()).unwrap(), 200);
    // Some commands need a state that few histories reach.
    (0..if subject.is_some() { 0 } else { 8 }).any(|_| run(script::founded(9, 4), 200).1);
    lines.extend(subject.is_none_or(|it| it == Subject::Hosts).then(roles::lines).into_iter().flatten());
    lines
        .extend(subject.is_none_or(|it| it == Subject::Retention).then(erasure::lines).into_iter().flatten());
    lines.join("\n") + "\n"
}

fn draw(ledger: &Ledger, dice: &Dice, subject: Option<Subject>) -> (Principal, Command) {
    let added = match subject {
        None => added_since_level_1(ledger, dice, MIXED_ARMS),
        Some(subject) => {
            // Each try has dice of its own, so the arms of other subjects use up none of this log's rolls.
            let tries = [(); 8].map(|()| Dice::new(dice.roll()));
            tries
                .iter()
                .filter_map(|dice| added_since_level_1(ledger, dice, ALL_ARMS))
                .find(|(_, it)| it.subject() == subject)
        }
    };
    added.unwrap_or_else(|| script::next(ledger, dice))
}

fn added_since_level_1(ledger: &Ledger, dice: &Dice, arms: usize) -> Option<(Principal, Command)> {
    let (map, source) = (ledger.map(), SourceId(dice.below(2) as u64));
    let own = dice.pick(ledger.writers())?;
    let url = format!("file:///{}", dice.below(2));
    let period = std::time::Duration::from_millis(dice.below(3) as u64 * 30);
    let command = match dice.below(arms) {
        97 => Command::SetMirrorDelay { name: url, delay: period, may_shorten: dice.chance(0.5) },
        69 => Command::EndMirrorSchedule(url),
        68 => Command::NoteReach {
            host: dice.pick(ledger.hosts().iter())?.id,
            credential: dice.below(2) as u32,
            unreached: dice.chance(0.7).then(|| "east".into()).into_iter().collect(),
        },
        67 => {
            use cairn_ledger::FillStep::{Begin, Checked, Copied, Whole};
            let whole = Whole(dice.pick(ledger.snapshots().kept()).map(|kept| kept.id).into_iter().collect());
            Command::AdvanceFill(dice.pick([Begin, whole, Copied, Checked])?)
        }
        66 => {
            let job =
                dice.pick(ledger.writers().filter(|writer| writer.role == cairn_ledger::Role::Maintenance))?;
            Command::FillPacks {
                writer: job.id,
                batch: Default::default(),
                sources: vec![cairn_core::ObjectId(7)],
            }
        }
        65 => {
            let (name, domain) = ("witness".into(), "elsewhere".into());
            let is_witness = dice.chance(0.9);
            Command::AddNode(cairn_ledger::NodeSpec { name, address: "w:1".into(), domain, is_witness })
        }
        64 => {
            use cairn_ledger::Counting::{Both, Nodes, Sites};
            Command::SetCounting(dice.pick([Nodes, Both, Sites])?)
        }
        63 => {
            let snapshot = dice.pick(ledger.snapshots().kept()).map(|kept| kept.id);
            let (person, action) = ("ann".into(), "download".into());
            return Some((
                own.owner,
                Command::NoteAccess { person, action, snapshot, path: "sealed".into() },
            ));
        }
        62 => {
            let kept = dice.pick(ledger.snapshots().kept())?;
            let (id, group) = (cairn_core::ObjectId::new(own.id, 8), own.groups.first()?.id);
            let row = cairn_ledger::MirroredSnapshot {
                record: kept.record.clone(),
                object: cairn_core::ObjectRef { id, group, len: 1 },
                bytes: kept.bytes,
                host: kept.host,
                forgotten: dice.chance(0.5).then_some(Timestamp(1)),
            };
            return Some((own.owner, Command::FillSnapshots { writer: own.id, snapshots: vec![row] }));
        }
        61 => {
            let key = cairn_format::keys::KeyId::new([dice.below(256) as u8; 16]);
            let name = format!("keyed{}", dice.below(2));
            Command::EnrolHosts(vec![cairn_ledger::NewHost {
                name,
                key,
                rotate: dice.chance(0.3),
                note_key: None,
            }])
        }
        60 => Command::CountAgain(dice.pick(map.members())?.id),
        59 => Command::DeclareGone(vec![dice.pick(map.members())?.id]),
        58 => Command::SetDailyFloor(dice.below(9) as u32),
        57 => Command::ConfirmJob { host: own.owner.host(), source },
        // The script comes to it too seldom.
        56 => Command::Init { id: LedgerId(1), settings: Default::default(), nodes: Vec::new() },
        54 => {
            let (writer, _) = dice.pick(ledger.packs().writers())?;
            let originals = ledger.packs().written_by(writer).map(|(pack, _)| pack).collect();
            return Some((own.owner, Command::HandOnGrace { copier: own.id, originals }));
        }
        55 => {
            let (id, group) = (cairn_core::ObjectId::new(own.id, 9), own.groups.first()?.id);
            let snapshot = dice.pick(ledger.snapshots().kept())?.id;
            return Some((
                own.owner,
                Command::MoveRecord { snapshot, object: cairn_core::ObjectRef { id, group, len: 1 } },
            ));
        }
        50 => Command::ReadOn {
            nonce: dice.roll(),
            snapshot: dice.pick(ledger.snapshots().forgotten())?.snapshot.id,
        },
        51 if ledger.lineage().predecessors.is_empty() => Command::NoteLevelHold(source == SourceId(0)),
        51 => {
            let mut remnant = ledger.remnant();
            remnant.map.ledger = dice.pick(remnant.predecessors.iter().copied())?;
            match source {
                SourceId(0) => Command::TakeOverMirror(Some(remnant.into())),
                _ => Command::Inherit(remnant.into()),
            }
        }
        // These let rounds end.
        52 | 53 => {
            let round = ledger.collection()?;
            let (collector, epoch) = (round.collector, round.epoch);
            let command = match ledger.undrained(epoch).next() {
                Some(backup) => return Some((backup.owner, Command::Close(backup.id))),
                None if dice.chance(0.4) => Command::Mark { collector, epoch },
                None => Command::Retire { collector, epoch, survivors: None },
            };
            return Some((ledger.writer(collector)?.owner, command));
        }
        28 => {
            let cause = Some(cairn_ledger::Cause::Full);
            let figures = cairn_ledger::Figures {
                millis: 5,
                cause,
                profile: Some(Box::default()),
                ..Default::default()
            };
            Command::NoteRun { source, writer: dice.chance(0.5).then_some(own.id), figures }
        }
        29 => Command::NoteTest(cairn_ledger::TestRestore {
            time: Timestamp(0),
            snapshot: dice.pick(ledger.snapshots().iter())?.id,
            restored: Default::default(),
            failure: dice.chance(0.5).then(|| "why".into()),
        }),
        22 => Command::SetRules {
            scope: cairn_ledger::Scope::Job(own.owner.host(), source),
            rules: Some(cairn_ledger::Rules { keep_hourly: 2, end_after: period, ..Default::default() }),
        },
        23 => Command::AddHold {
            name: "case".into(),
            host: None,
            snapshots: vec![dice.pick(ledger.snapshots().iter())?.id],
        },
        24 => Command::ReleaseHold("case".into()),
        25 => {
            Command::SetQuota { host: dice.pick(ledger.hosts().iter())?.name.clone(), bytes: Some(1 << 30) }
        }
        26 => Command::Charge(vec![(cairn_core::ObjectId::new(own.id, 1), own.owner.host(), 9)]),
        27 if dice.below(4) == 0 => Command::RemoveHost(dice.pick(ledger.hosts().iter())?.name.clone()),
        17 => Command::SetLock(period),
        18 => Command::Discard { grace: period },
        19 => Command::Undelete(vec![dice.pick(ledger.snapshots().forgotten())?.snapshot.id]),
        20 => Command::AddOperator(cairn_ledger::OperatorSpec {
            nonce: dice.roll(),
            name: "ann".into(),
            role: cairn_core::OperatorRole::Monitor,
            folder: None,
            valid_for: Some(period),
        }),
        21 => Command::RevokeOperator("ann".into()),
        47 if source == SourceId(0) => {
            let known = cairn_ledger::KnownMirror { id: Some(7), ..Default::default() };
            Command::KnowMirror { name: url, known: dice.chance(0.5).then_some(known) }
        }
        47 => {
            let every = std::time::Duration::from_secs(60);
            let schedule =
                cairn_ledger::MirrorSchedule { url, every, delay: None, bytes_per_second: Some(9) };
            Command::ScheduleMirror(dice.chance(0.5).then_some(schedule))
        }
        48 if source == SourceId(0) => Command::NoteRottenInMirror(cairn_core::ObjectId(7)),
        48 => {
            let pushed = cairn_ledger::Pushed {
                manifest: 1,
                began: own.opened_time,
                position: own.opened,
                left_out: 0,
            };
            Command::NotePush { url, outcome: dice.chance(0.5).then_some(pushed).ok_or("why".into()) }
        }
        37..47 if ledger.mirroring().awaits_fill => {
            return Some((Principal::Admin, script::fill(ledger, dice)?));
        }
        0 => Command::OpenBackup { nonce: dice.roll(), source, intent: Intent::default() },
        1 => {
            Command::NoteFailure { source, writer: Some(own.id), label: "label".into(), reason: "why".into() }
        }
        2 => Command::Release { writer: own.id, map_version: map.version },
        3 => Command::DismissJob { host: own.owner.host(), source },
        4 => Command::GiveUp(dice.pick(map.members().filter(|node| node.state == NodeState::Draining))?.id),
        5 => Command::RaiseLevel { level: Level::NEWEST, client_level: Level::NEWEST },
        6 => {
            let (group, to) = (dice.pick(&map.groups)?, NodeId(dice.below(map.nodes.len() + 2) as u32));
            let slot = dice.below(group.slots.len() + 1);
            let from = group.nodes().nth(slot);
            Command::MoveSlots(vec![SlotMove { group: group.id, slot: slot as u8, from, to }])
        }
        // These let drains end.
        7..11 => {
            let filling =
                map.groups.iter().flat_map(|group| &group.slots).filter(|slot| slot.filling.is_some());
            Command::Filled { node: dice.pick(filling)?.node, as_of: ledger.position() }
        }
        11 => Command::Remove(dice.pick(map.members().filter(|node| node.state != NodeState::Active))?.id),
        12 => Command::NoteBuild {
            host: own.owner.host(),
            build: Build { version: "2".into(), level: Level::SECOND },
        },
        13 => Command::SetCode(dice.pick(["1+1", "1+2", "2+1"])?.parse().unwrap()),
        14 => Command::Dissolve(vec![dice.pick(&map.groups)?.id]),
        16 => Command::Recoded(map.settings.code),
        15 => Command::NoteStored(dice.roll()),
        30 => Command::CancelDrain(dice.pick(map.members())?.id),
        31 => Command::Narrow(vec![dice.pick(&map.groups)?.id]),
        32 => {
            let packs = ledger.packs().iter().map(|(pack, _)| pack).filter(|_| dice.chance(0.3)).collect();
            Command::NoteGarbage { packs, seen: Timestamp(dice.below(40) as u64 * 86_400_000) }
        }
        33 => Command::Distrust(vec![dice.pick(ledger.snapshots().iter())?.id]),
        34 => Command::Verified {
            loss: ledger.snapshots().last_loss(),
            snapshots: vec![dice.pick(ledger.snapshots().iter())?.id],
        },
        35 => Command::Stop(vec![own.id]),
        36 => Command::SetSlow {
            node: dice.pick(map.members())?.id,
            part: dice.chance(0.5).then_some(cairn_ledger::slowness::Part::Link),
        },
        _ => return None,
    };
    Some((if command.access().admits(own.owner) { own.owner } else { Principal::Admin }, command))
}
