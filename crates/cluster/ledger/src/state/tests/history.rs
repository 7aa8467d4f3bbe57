//! A host that goes back to an earlier state of its own.

use super::*;

/// What a backup remembers of its commits. A copy is an image of its memory.
#[derive(Clone, Copy)]
struct Memory(WriterId, History);

impl Memory {
    fn commit(&mut self, bench: &mut Bench, command: Command) -> Result<(), ErrorKind> {
        let link = Link::new(self.0, self.1, &command);
        bench.run_linked(BOB, command, Some(link)).map(|_| self.1 = link.after)
    }
}

fn acknowledge(writer: WriterId, epoch: Epoch, pins: &[ObjectId]) -> Command {
    let acknowledge = Some(Acknowledgement { epoch, pins: pins.iter().copied().collect() });
    Command::Checkpoint { writer, batch: Batch::default(), acknowledge }
}

#[test]
fn a_host_that_went_back_may_repeat_its_last_commit_and_nothing_else() {
    let mut bench = Bench::small();
    let victim = object(&bench.back_up(ALICE).0, 0).id;
    let opened = bench.open(BOB, BACKUP);
    let (writer, (_, epoch)) = (opened.writer, bench.condemn(victim));
    let [mut memory, mut image] = [Memory(writer, History::default()); 2];
    memory.commit(&mut bench, acknowledge(writer, epoch, &[])).unwrap();
    for other in [finish(&opened), checkpoint(&opened), acknowledge(writer, epoch, &[victim])] {
        assert_eq!(image.commit(&mut bench, other), Err(ErrorKind::Fenced));
    }
    image.commit(&mut bench, acknowledge(writer, epoch, &[])).unwrap();
    for mut alike in [image, memory] {
        alike.commit(&mut bench, finish(&opened)).unwrap();
    }
}

#[test]
fn a_log_of_level_2_refuses_what_it_cannot_hold() {
    let command = Command::Close(WriterId(1));
    let link = Some(Link::new(WriterId(1), History::default(), &command));
    let proposal = Proposal { link, ..Proposal::new(BOB, Timestamp(0), command) };
    assert_eq!(proposal.encode(Level::SECOND).unwrap_err().kind, ErrorKind::Invalid);
}

#[test]
fn a_pin_that_comes_too_late_is_refused() {
    let mut bench = Bench::small();
    let victim = object(&bench.back_up(ALICE).0, 0).id;
    let writer = bench.open(BOB, BACKUP).writer;
    let (collector, epoch) = bench.condemn(victim);
    bench.run(BOB, acknowledge(writer, epoch, &[])).unwrap();
    for step in [Command::Mark { collector, epoch }, Command::Retire { collector, epoch, survivors: None }] {
        bench.run(NODE, step).unwrap();
        assert_eq!(bench.run(BOB, acknowledge(writer, epoch, &[victim])), Err(ErrorKind::Fenced));
    }
}

#[test]
fn a_batch_counts_whole_or_not_at_all() {
    let mut bench = Bench::new(&["a", "b", "c"], "2+1");
    let opened = bench.open(BOB, BACKUP);
    bench.run(BOB, checkpoint(&opened)).unwrap();
    let changes: [&dyn Fn(&mut Batch); 4] = [
        &|batch| batch.packs[0] = object(&opened, 5),
        &|batch| batch.packs[0].group = opened.grant.as_ref().unwrap().copies.id,
        &|batch| batch.segments[0].object = object(&opened, 5),
        &|batch| batch.segments[0].hash = [1; 32],
    ];
    for change in changes {
        let mut batch = batch(&opened);
        change(&mut batch);
        let command = Command::Checkpoint { writer: opened.writer, batch, acknowledge: None };
        assert_eq!(bench.run(BOB, command), Err(ErrorKind::Fenced));
    }
    bench.run(BOB, checkpoint(&opened)).unwrap();
}
