//! A run that later ones have overtaken is compared with the next, before it may expire.

use super::*;

fn with_uploads(bytes: u64) -> Found {
    let mut found = found(&[("/etc/a", 9000)]);
    found.files.extend((bytes > 0).then(|| ("/uploads/a".into(), bytes)));
    found
}

/// The second run finds uploads, and ends only after so many later runs, which find `left` of them.
fn overtaken(times: usize, left: u64) -> (Host, Job, SnapshotId) {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/etc /uploads"));
    host.back_up(&job, &with_uploads(0));
    let id = host.back_up(&job, &with_uploads(500)).id;
    let slow = host.listed.pop().unwrap();
    for _ in 0..times {
        host.now.0 += 1;
        assert_eq!(host.back_up(&job, &with_uploads(left)).losses, []);
    }
    host.listed.insert(1, slow);
    (host, job, id)
}

#[test]
fn what_only_an_overtaken_run_has_is_flagged_and_held() {
    for times in 1..=5 {
        let (mut host, job, slow) = overtaken(times, 0);
        for _ in 0..3 {
            (0..2).for_each(|_| assert!(host.left_by_keep_last().contains(&2), "overtaken {times} times"));
            let losses = host.back_up(&job, &with_uploads(0)).losses;
            let losses = Vec::from_iter(losses.iter().map(|loss| (escape(&loss.path), loss.hold.snapshot)));
            assert_eq!(losses, [("/uploads".into(), slow)]);
        }
        assert_eq!(host.back_up(&job, &with_uploads(500)).losses, []);
        assert_eq!(host.left_by_keep_last(), [host.writers]);
    }
}

#[test]
fn an_overtaken_run_is_compared_only_once() {
    let (mut host, job, _) = overtaken(2, 0);
    host.back_up(&Job { accepted: vec!["/uploads".into()], ..job.clone() }, &with_uploads(0));
    (0..2).for_each(|_| assert_eq!(host.back_up(&job, &with_uploads(0)).losses, []));
    assert_eq!(host.left_by_keep_last(), [host.writers]);
}

#[test]
fn an_overtaken_run_expires_once_the_next_has_all_its_parts() {
    let (mut host, job, _) = overtaken(2, 400);
    assert_eq!(host.back_up(&job, &with_uploads(400)).losses, []);
    assert_eq!(host.left_by_keep_last(), [host.writers]);
}

#[test]
fn a_snapshot_that_is_listed_again_revives_only_the_losses_that_nobody_has_accepted_since() {
    for (accepted, revived) in [("/uploads", 0), ("/", 0), ("/etc", 1)] {
        let (mut host, job, _) = overtaken(0, 0);
        let forgotten = host.listed.remove(1);
        host.back_up(&Job { accepted: vec![accepted.into()], ..job.clone() }, &with_uploads(0));
        host.back_up(&job, &with_uploads(0));
        host.listed.insert(1, forgotten);
        assert_eq!(host.back_up(&job, &with_uploads(0)).losses.len(), revived, "{accepted}");
    }
}

#[test]
fn an_acceptance_covers_no_run_that_began_after_it() {
    let (mut host, job) = (Host::at(Level::NEWEST), job("/etc /uploads"));
    host.back_up(&Job { accepted: vec!["/uploads".into()], ..job.clone() }, &with_uploads(0));
    host.back_up(&job, &with_uploads(500));
    let slow = host.listed.pop().unwrap();
    host.back_up(&job, &with_uploads(0));
    host.listed.insert(1, slow);
    assert_eq!(host.back_up(&job, &with_uploads(0)).losses.len(), 1);
}

#[test]
#[should_panic = "open bug early-acceptance-is-forgotten"]
fn a_loss_that_was_accepted_at_level_5_is_not_revived_at_level_6() {
    let (mut host, job) = (Host::at(Level::FIFTH), job("/etc /uploads"));
    (0..2).for_each(|_| drop(host.back_up(&job, &with_uploads(500))));
    let forgotten = host.listed.remove(1);
    host.back_up(&Job { accepted: vec!["/uploads".into()], ..job.clone() }, &with_uploads(0));
    host.level = Level::SIXTH;
    host.listed.insert(1, forgotten);
    assert!(host.back_up(&job, &with_uploads(0)).losses.is_empty(), "open bug early-acceptance-is-forgotten");
}
