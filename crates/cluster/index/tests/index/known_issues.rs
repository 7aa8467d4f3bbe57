//! Open bugs, at a size that a test can afford.

use crate::support::{Writer, ids, on_cluster, populate};

/// With thousands of copies, the answer passes the size of a reply.
#[test]
#[should_panic(expected = "the answer grows with the copies")]
fn the_answer_for_a_chunk_does_not_grow_with_its_copies() {
    const COPIES: usize = 100;
    on_cluster(async |cluster| {
        for _ in 0..COPIES {
            populate(cluster, 0, 1, 1).await;
        }
        let reader = Writer::job(cluster).await;
        let places = reader.cluster.index.locate(reader.cluster.ledger.position(), &ids(0..1)).await.unwrap();
        assert!(places[0].len() < COPIES, "the answer grows with the copies");
    });
}
