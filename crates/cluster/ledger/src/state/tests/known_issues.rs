//! Open bugs that take a large fleet on the real programs.

use std::time::Duration;

use super::*;

#[test]
#[should_panic(expected = "the successor disowns a snapshot of the last push")]
fn a_push_after_a_recovery_is_not_refused_because_more_was_forgotten_than_the_ledger_remembers() {
    let mut bench = Bench::small();
    let (_, id) = bench.back_up(ALICE);
    let pushed = Pushed { manifest: 7, began: Timestamp(0), position: bench.0.position, left_out: 0 };
    bench.run(NODE, Command::NotePush { url: "url".into(), outcome: Ok(pushed) }).unwrap();
    bench.admin(Command::Forget(vec![id]));
    bench.admin(Command::Discard { grace: Duration::ZERO });
    let manifest = (bench.0.id(), 7);
    let disowns =
        |bench: &Bench| !bench.successor(10).0.never_had_of("url", manifest, [id].into_iter()).is_empty();
    assert!(!disowns(&bench), "it knows what the ledger remembers");
    (0..1 << 17).for_each(|other| bench.0.note_forgotten(SnapshotId(other)));
    assert!(!disowns(&bench), "the successor disowns a snapshot of the last push");
}
