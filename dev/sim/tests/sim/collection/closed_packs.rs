//! Packs of trees, which show the shapes of folders, and so are closed to other hosts.

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Entry, ErrorKind, Place, Result};
use cairn_ledger::queries::GetPosition;
use cairn_sim::{Blueprint, Host, TestCluster, Tree};

use super::{leave_garbage, places, places_of_file, plant, scenario, sealed, start_collection};

/// Checks that `other` gets no byte of a tree of `owner` without its name. Returns the tree's place.
async fn assert_closed(cluster: &TestCluster, owner: &Host, other: &Host, tree: &Tree) -> Result<Place> {
    let folder = tree.folders(&owner.keys)[0].0.id();
    let (place, (_process, connection)) = (places(cluster, folder).await?[0], other.connect());
    let (objects, pack) = (&connection.objects, place.pack);
    let stored = cluster.admin.objects.read(pack, place.range()).await?;

    // This is all that 0.4.0 tries, so the refusal tells its user what to do.
    let refusal = objects.read(pack, place.range()).await.unwrap_err();
    assert!(refusal.is(ErrorKind::Denied) && refusal.message.contains("upgrade it"), "{refusal}");
    assert_eq!(objects.read_pack_header(pack).await.unwrap_err().kind, ErrorKind::Denied);
    assert_eq!(objects.read_variants(pack, place.range()).await.unwrap_err().kind, ErrorKind::Denied);
    let guess = stored.to_vec();
    assert_eq!(objects.compare(vec![place], move |_| Some(guess.clone())).await, [false]);

    let reader = ChunkReader::new(&connection, connection.ledger.ask(GetPosition).await?);
    let ask = async |chunk, place| {
        reader.read_entries(&[Entry { chunk, place }], |_, stored| Ok(stored)).await.remove(0).ok()
    };
    assert_eq!(ask(ChunkId([7; 32]), place).await, None);
    assert_eq!(
        ask(folder, Place { len: place.len + 1, ..place }).await,
        None,
        "a name opens only its own bytes"
    );
    assert_eq!(ask(folder, place).await, Some(stored));
    Ok(place)
}

#[test]
fn no_other_host_can_fetch_a_tree_that_it_cannot_name_wherever_it_has_moved() {
    for nodes in [1, 6] {
        scenario(Blueprint::new(nodes), async |cluster, owner| {
            let other = cluster.enrol("other").await;
            let (snapshot, tree) = leave_garbage(cluster, &owner).await?;
            let written = assert_closed(cluster, &owner, &other, &tree).await?;
            let data = places_of_file(cluster, &owner, 8).await?[0];
            let (_process, connection) = other.connect();
            connection.objects.read(data.pack, data.range()).await?;

            start_collection(cluster).await?;
            let moved = assert_closed(cluster, &owner, &other, &tree).await?;
            assert_ne!(moved.pack, written.pack);
            if nodes > 1 {
                cluster.machines()[2].process.lose_power();
            }
            owner.restore(snapshot, &tree).await
        });
    }
}

#[test]
fn a_tree_that_is_read_by_name_comes_back_despite_a_wrong_shard() {
    for slot in [0, 3] {
        scenario(Blueprint::new(6), async |cluster, owner| {
            let tree = Tree(vec![vec![1; 1100]]);
            cluster.with_wrong_shards(slot, owner.back_up(&tree)).await?;
            let (other, folder) = (cluster.enrol("other").await, tree.folders(&owner.keys).remove(0).0);
            let (_process, connection) = other.connect();
            let reader = ChunkReader::new(&connection, connection.ledger.ask(GetPosition).await?);
            assert_eq!(reader.read_one(&owner.keys, folder.reference).await?, folder);
            assert_eq!(cluster.world.net().calls()["store.read_by_name"], 2);
            Ok(())
        });
    }
}

/// Below level 5, no pack was closed, and a small backup's trees lay among its data.
#[test]
fn a_round_closes_the_trees_of_an_open_pack_and_leaves_packs_of_data_alone() {
    scenario(Blueprint::new(6), async |cluster, owner| {
        let (other, tree) = (cluster.enrol("other").await, Tree::of([8, 16]));
        let (folder, mut stored) = (tree.folders(&owner.keys).remove(0).0, Vec::new());
        folder.seal_into(&mut stored)?;
        let mixed = plant(cluster, &owner, &[sealed(&owner, 8), (folder.id(), stored)]).await?;
        let of_data = plant(cluster, &owner, &[sealed(&owner, 16)]).await?;
        let snapshot = owner.back_up(&tree).await?;
        assert_eq!(Vec::from_iter(places(cluster, folder.id()).await?.iter().map(|it| it.pack.id)), [mixed]);

        cluster.collect().await?;
        let packs = cluster.ledger().packs().clone();
        assert!(!packs.is_live(mixed) && packs.is_live(of_data));
        assert_closed(cluster, &owner, &other, &tree).await?;
        assert_eq!(cluster.collect().await?.packs_retired, 0);
        owner.restore(snapshot, &tree).await
    });
}
