//! A server that a crowd of backups keeps busy.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;

use crate::support::*;

#[test]
fn few_lookups_read_tables_at_once_and_a_restore_goes_before_the_rest() {
    const LOOKUPS: u32 = 300;
    const LONGEST_READ: Duration = Duration::from_millis(20);
    on_cluster(async |cluster| {
        let entries = populate(cluster, 0, 4, 500).await;
        until_consolidated(cluster).await;
        let host = Writer::backup(cluster, "host").await;
        host.assert_finds(&entries).await;
        cluster.machine(servers(cluster)[0]).process.set_work_delay(LONGEST_READ);
        let answered = &Cell::new(0);
        let look_up = async |number| {
            host.lookup(number..number + 1, false).await;
            answered.set(answered.get() + 1);
        };
        let restore = async {
            sleep(LONGEST_READ).await;
            host.assert_locates(&entries[..1]).await;
            answered.get()
        };
        let (_, before_restore) = tokio::join!(join_all((0..LOOKUPS).map(look_up)), restore);
        assert!(before_restore < LOOKUPS / 2, "{before_restore} went first");
    });
}
