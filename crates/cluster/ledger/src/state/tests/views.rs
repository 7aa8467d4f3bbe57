use super::*;

#[test]
fn a_later_state_gives_the_segments_of_a_view_for_as_long_as_it_is_pinned() {
    let mut bench = Bench::small();
    let (first, _) = bench.back_up(ALICE);
    bench.back_up(BOB);
    let reader = bench.open(NODE, Role::Reader { snapshot: None }).writer;
    let Ok(Outcome::View(view)) = bench.run(NODE, Command::Pin { writer: reader, snapshots: false }) else {
        panic!("it got no view")
    };
    let (later, _) = bench.back_up(ALICE);
    bench.back_up(BOB);
    let writer = bench.open(NODE, Role::Maintenance).writer;
    bench.run(NODE, Command::Pin { writer, snapshots: false }).unwrap();
    let inputs = vec![object(&first, 1).id, object(&later, 1).id];
    bench.run(NODE, Command::Swap { writer, inputs, outputs: Vec::new() }).unwrap();
    let mut segments = bench.0.segments_pinned_at(reader, view.position).unwrap();
    segments.sort_by_key(|segment| segment.object.id);
    assert_eq!((segments.len(), &segments), (2, &view.segments));
    bench.run(NODE, Command::Close(reader)).unwrap();
    assert!(bench.0.segments_pinned_at(reader, view.position).is_err());
}
