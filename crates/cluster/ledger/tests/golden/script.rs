//! Draws commands that mostly make sense in the state at hand. It draws only those of level 1.

use cairn_core::{
    ChunkId, Code, HostId, IdRange, LedgerId, NodeId, ObjectId, ObjectRef, Position, Principal, SegmentRef,
    SourceId, Timestamp, WriterId,
};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    Acknowledgement, Adoption, Batch, Command, Ledger, NodeSpec, NodeState, Policy, Recovery, Role, Settings,
    Writer, genesis,
};
use cairn_world::Dice;

const ADMIN: Principal = Principal::Admin;

fn spec(number: usize) -> NodeSpec {
    NodeSpec {
        name: format!("n{number}"),
        address: format!("n{number}:1").into(),
        domain: format!("rack{}", number % 4),
        is_witness: false,
    }
}

pub fn founded(nodes: usize, data: u8) -> Ledger {
    let settings = Settings { code: Code { data, parity: 2 }, ..Settings::default() };
    genesis(LedgerId(7), settings, (1..=nodes).map(spec).collect()).unwrap()
}

pub fn next(ledger: &Ledger, dice: &Dice) -> (Principal, Command) {
    let script = Script { ledger, dice };
    loop {
        let drawn = match dice.below(10) {
            0..2 => script.about_nodes().map(|command| (ADMIN, command)),
            2..7 => script.about_writers(),
            _ => script.about_upkeep().map(|command| (ADMIN, command)),
        };
        if let Some(drawn) = drawn {
            return drawn;
        }
    }
}

/// The next step of a fill from a mirror, which is of level 3.
pub fn fill(ledger: &Ledger, dice: &Dice) -> Option<Command> {
    let (script, Some(Recovery::Adopting { next: first })) = (Script { ledger, dice }, ledger.recovery())
    else {
        return None;
    };
    let job = dice.pick(ledger.writers().filter(|writer| writer.role == Role::Maintenance))?;
    let record = Script::record(WriterId(first.0 + 1), "copied", SourceId(0), Timestamp(1));
    let snapshots = vec![(record, script.object(job)?, 5)];
    let next = (first.0 < 2).then_some(ObjectId(first.0 + 1));
    Some(Command::Fill {
        writer: job.id,
        adoption: Adoption { batch: script.batch(job)?, snapshots, first, next },
    })
}

struct Script<'a> {
    ledger: &'a Ledger,
    dice: &'a Dice,
}

impl Script<'_> {
    fn some<T>(&self, items: impl IntoIterator<Item = T>, chance: f64) -> Vec<T> {
        items.into_iter().filter(|_| self.dice.chance(chance)).collect()
    }

    fn packs(&self, chance: f64) -> Vec<ObjectId> {
        self.some(self.ledger.packs().iter().map(|(pack, _)| pack), chance)
    }

    fn lately(&self) -> Position {
        Position(self.ledger.position().0.saturating_sub(self.dice.below(3) as u64))
    }

    fn object(&self, writer: &Writer) -> Option<ObjectRef> {
        let id = ObjectId::new(writer.id, self.dice.below(500) as u32);
        Some(ObjectRef { id, group: self.dice.pick(&writer.groups)?.id, len: 100 })
    }

    fn batch(&self, writer: &Writer) -> Option<Batch> {
        let (object, level) = (self.object(writer)?, u8::from(!writer.is_backup()));
        let segment = SegmentRef { object, hash: [level; 32], range: IdRange::ALL, entries: 9, level };
        Some(Batch { packs: vec![self.object(writer)?, self.object(writer)?], segments: vec![segment] })
    }

    fn record(writer: WriterId, host: &str, source: SourceId, time: Timestamp) -> SnapshotRecord {
        let root = ChunkId([writer.0 as u8; 32]);
        SnapshotRecord { writer, host: host.into(), source, time, root, sealed: "sealed".into() }
    }

    fn about_nodes(&self) -> Option<Command> {
        let (dice, map) = (self.dice, self.ledger.map());
        let node = dice.pick(&map.nodes)?.id;
        let host = format!("host{}", dice.below(3));
        Some(match dice.below(24) {
            0 => Command::AddNode(spec(dice.below(map.nodes.len() + 2) + 1)),
            1 => Command::AddNode(spec(map.nodes.len() + 1)),
            2 => Command::InviteNode(spec(map.nodes.len() + 1)),
            3..9 => Command::SetNodeHealth { node, up: dice.chance(0.8), full: dice.chance(0.1) },
            9 => Command::Drain(node),
            10 => Command::Evacuate(node),
            11..17 => Command::Filled { node, as_of: self.lately() },
            17 | 18 => {
                let is_free = |id: &NodeId| map.groups.iter().all(|group| group.slot_of(*id).is_none());
                let leaving = map.members().filter(|node| node.state == NodeState::Draining);
                Command::Remove(dice.pick(leaving.map(|node| node.id).filter(is_free))?)
            }
            19 => Command::SplitRanges { bits: dice.below(5) as u8 },
            20 | 21 => Command::AddHosts(vec![host]),
            22 => Command::RevokeHost(host),
            _ if dice.chance(0.5) => {
                Command::Init { id: LedgerId(1), settings: Settings::default(), nodes: vec![] }
            }
            _ => Command::SetPolicy(Policy { keep_daily: dice.below(9) as u32, ..Policy::default() }),
        })
    }

    fn about_writers(&self) -> Option<(Principal, Command)> {
        let (dice, ledger) = (self.dice, self.ledger);
        if dice.below(7) >= ledger.writers().filter(|writer| writer.closed.is_none()).count() {
            let host = dice.pick(ledger.hosts().iter());
            let by = host.map_or(ADMIN, |host| Principal::Host { id: host.id, credential: host.credential });
            let snapshot = dice.pick(ledger.snapshots().iter()).map(|snapshot| snapshot.id);
            let (by, role) = match dice.below(5) {
                0 => (by, Role::Reader { snapshot }),
                1 => (ADMIN, Role::Maintenance),
                _ => (by, Role::Backup { source: SourceId(dice.below(2) as u64) }),
            };
            return Some((by, Command::Open { nonce: dice.below(20) as u64, role }));
        }
        let own = dice.pick(ledger.writers())?;
        let (writer, avoid) = (own.id, self.some((1..10).map(NodeId), dice.below(3) as f64 * 0.35));
        let command = match (dice.below(12), own.role) {
            (0, _) => Command::Grant { writer, avoid },
            (1, _) => Command::Spread { writer, avoid },
            (2, _) => Command::Pin { writer, snapshots: dice.chance(0.5) },
            (3, _) if ledger.collection().is_none_or(|round| round.collector != writer) => {
                return Some((ADMIN, Command::Close(writer)));
            }
            (4..8, _) => {
                let pins = self.packs(0.1).into_iter().collect();
                let acknowledge = dice.chance(0.9).then(|| Acknowledgement { epoch: ledger.epoch(), pins });
                Command::Checkpoint { writer, batch: self.batch(own)?, acknowledge }
            }
            (_, Role::Backup { source }) => Command::Finish {
                reliance: None,
                figures: None,
                batch: self.batch(own)?,
                snapshot: Self::record(
                    writer,
                    ledger.hosts().name_of(own.owner.host()),
                    source,
                    own.opened_time,
                ),
                record: self.object(own)?,
                checked_loss: if dice.chance(0.9) { ledger.snapshots().last_loss() } else { own.epoch },
                bytes: 1000,
            },
            _ => return None,
        };
        Some((own.owner, command))
    }

    fn about_upkeep(&self) -> Option<Command> {
        let (dice, ledger) = (self.dice, self.ledger);
        let job = dice.pick(ledger.writers().filter(|writer| writer.role == Role::Maintenance));
        let snapshots = || self.some(ledger.snapshots().iter().map(|snapshot| snapshot.id), 0.2);
        let round = ledger.collection().map(|round| (round.collector, round.epoch));
        if let Some(Recovery::Adopting { next }) = ledger.recovery() {
            return self.adopt(job?, next);
        }
        Some(match dice.below(40) {
            0..6 => {
                let closed = dice.pick(ledger.writers().filter(|writer| writer.closed.is_some()))?;
                let batch = Batch { packs: self.object(closed).into_iter().collect(), ..self.batch(job?)? };
                match ledger.level() >= cairn_core::Level::SIXTH && ledger.position().0.is_multiple_of(5) {
                    true => Command::KeepSalvaged { salvager: job?.id, writer: closed.id, batch },
                    false => Command::Settle { salvager: job?.id, writer: closed.id, batch },
                }
            }
            6..9 => {
                let inputs = self.some(ledger.segments().iter().map(|segment| segment.object.id), 0.6);
                Command::Swap { writer: job?.id, inputs, outputs: self.batch(job?)?.segments }
            }
            9..12 => Command::Forget(snapshots()),
            12..18 if round.is_none() || dice.chance(0.1) => {
                Command::Condemn { collector: job?.id, victims: self.packs(0.5).into_iter().collect() }
            }
            18..26 => Command::Mark { collector: round?.0, epoch: round?.1 },
            26..31 => Command::Retire { collector: round?.0, epoch: round?.1, survivors: None },
            31 => Command::MarkLost(self.packs(0.1)),
            32 => Command::Omit(self.packs(0.1)),
            33 => Command::Reject(self.packs(0.05)),
            34 | 35 => Command::MarkFound(self.packs(0.7)),
            36 => Command::Reindexed { packs: self.packs(0.7), as_of: self.lately() },
            37 | 38 => Command::Assess { loss: ledger.snapshots().last_loss(), damaged: snapshots() },
            39 => Command::EndRecovery,
            _ => return None,
        })
    }

    /// Adopts what one writer of the lost ledger left: a pack, and two attempts at a record.
    fn adopt(&self, job: &Writer, first: ObjectId) -> Option<Command> {
        let writer = WriterId(first.writer().0 + 1);
        let group = self.dice.pick(&self.ledger.map().groups)?.id;
        let object = |sequence| ObjectRef { id: ObjectId::new(writer, sequence), group, len: 100 };
        let host = self.ledger.hosts().name_of(HostId(self.dice.below(4) as u32));
        let host = if self.dice.chance(0.2) { "forgotten" } else { host };
        let attempt = |n: u32| (Self::record(writer, host, SourceId(0), Timestamp(n.into())), object(n), 5);
        let adoption = Adoption {
            batch: Batch { packs: vec![object(0)], ..self.batch(job)? },
            snapshots: vec![attempt(1), attempt(2)],
            first,
            next: (writer.0 < 8).then(|| ObjectId::new(writer, 9)),
        };
        Some(Command::Adopt { writer: job.id, adoption })
    }
}
