//! What becomes of the series that 0.4.0 began. The program's own tests do this with the released program.

use super::*;

impl Host {
    /// Saves `job` as 0.4.0 did, in the series `source`. A pipe's recipe had its callers, so it is none that a job has now.
    fn back_up_as_0_4(&mut self, job: &Job, source: u64, feeder: Option<u64>) {
        let recipe = if feeder.is_some() && !job.is_stream { source } else { inherited::recipe(job, &KEYS) };
        self.tamper = Box::new(move |public, private| {
            private.recipe = recipe;
            public.comparison.as_mut().unwrap().feeder = feeder;
        });
        let series = Series { source: SourceId(source), ..job.choose(&KEYS, self.level, &[]) };
        let level = std::mem::replace(&mut self.level, Level::FOURTH);
        self.save(job, series, &Found::default());
        self.level = level;
        self.tamper = Box::new(|_, _| {});
    }
}

#[test]
fn each_kind_of_job_carries_on_in_its_series() {
    let jobs = [
        (Job { options: vec!["media".into()], tags: vec!["v".into()], ..job("/srv") }, None),
        (named(job("/srv")), None),
        (named(dump("/stdin", "dump shop")), Some(7)),
        (named(dump("/stdin", "dump wiki")), Some(7)),
        (Job { name: Some("file".into()), is_stream: true, ..job("/shop.sql") }, None),
        (Job { name: Some("pipe".into()), ..job("/dev/stdin") }, Some(8)),
    ];
    let mut host = Host::at(Level::NEWEST);
    (1..).zip(&jobs).for_each(|(source, (job, feeder))| host.back_up_as_0_4(job, source, *feeder));
    for earlier in [0, 6] {
        for (source, (job, _)) in (1..).zip(&jobs) {
            assert_eq!(host.series(job), (SourceId(source), Some(earlier + source)));
        }
    }
}

#[test]
fn series_of_one_name_go_on_side_by_side_while_their_paths_tell_them_apart() {
    let mut host = Host::at(Level::NEWEST);
    host.back_up_as_0_4(&named(job("/etc /shop")), 1, None);
    host.back_up_as_0_4(&named(job("/etc /wiki")), 2, None);
    let sources =
        ["/etc /shop", "/etc /wiki", "/etc /opt /shop"].map(|paths| host.series(&named(job(paths))).0.0);
    assert_eq!(sources, [1, 2, 1]);
}

#[test]
fn dumps_that_were_kept_apart_do_not_begin_to_expire_each_other() {
    let (command, pipe) = (named(dump("/stdin", "dump")), named(job("/dev/stdin")));
    let second_pipe = Job { tags: vec!["pipe-2".into()], ..pipe.clone() };
    let dated = |name: &str| named(job(&format!("/{name}.sql")));
    for (earlier, now) in [
        ([(&command, 1, Some(7)), (&command, 1, Some(8))], &command),
        ([(&pipe, 1, Some(7)), (&pipe, 2, Some(8))], &pipe),
        ([(&pipe, 1, Some(7)), (&second_pipe, 2, Some(8))], &pipe),
        ([(&dated("shop-20270103"), 1, None), (&dated("wiki-20270103"), 2, None)], &dated("shop-20270104")),
    ] {
        let mut host = Host::at(Level::NEWEST);
        earlier.into_iter().for_each(|(job, source, feeder)| host.back_up_as_0_4(job, source, feeder));
        (0..3).for_each(|_| assert!(host.series(now).1.is_some()));
        assert_eq!(host.left_by_keep_last(), [1, 2, 3, 4, 5]);
    }
}

#[test]
fn a_name_stays_mixed_when_its_job_begins_another_series() {
    let command = named(dump("/stdin", "dump"));
    let tagged = |tag: &str| Job { tags: vec![tag.into()], ..command.clone() };
    let labelled = Job { labels: vec!["2027-01-04".into()], ..command.clone() };
    let of_the_file = Job { command: None, ..command.clone() };
    for (earlier, feeders, now, is_mixed) in [
        (tagged("2027-01-03"), [7, 8], tagged("2027-01-04"), true),
        (tagged("2027-01-03"), [7, 8], labelled.clone(), true),
        (named(dump("/stdin", "dump 2027-01-03")), [7, 8], named(dump("/stdin", "dump 2027-01-04")), true),
        (named(job("/dev/stdin")), [7, 8], command.clone(), true),
        (tagged("2027-01-03"), [7, 7], labelled, false),
        (command.clone(), [7, 8], tagged("shop"), false),
        (command.clone(), [7, 8], of_the_file, false),
        (command.clone(), [7, 8], named(job("/srv")), false),
    ] {
        let mut host = Host::at(Level::NEWEST);
        feeders.into_iter().for_each(|feeder| host.back_up_as_0_4(&earlier, 1, Some(feeder)));
        (0..2).for_each(|_| _ = host.series(&now));
        assert_eq!(host.left_by_keep_last().contains(&3), is_mixed, "{:?} {:?}", earlier.tags, now.tags);
    }
}

#[test]
fn a_run_that_expires_nothing_still_finds_its_losses() {
    let job = Job { doubt: Some(Doubt::Pipe), ..named(job("/dev/stdin /srv")) };
    let (both, half) = (found(&[("/dev/stdin", 9), ("/srv/a", 900)]), found(&[("/dev/stdin", 9)]));
    for feeders in [&[][..], &[7], &[7, 8]] {
        let mut host = Host::at(Level::NEWEST);
        feeders.iter().for_each(|&feeder| host.back_up_as_0_4(&job, 1, Some(feeder)));
        let good = host.back_up(&job, &both);
        for _ in 0..2 {
            let losses = host.back_up(&job, &half).losses;
            let lost = Vec::from_iter(losses.iter().map(|loss| (&loss.path[..], loss.hold.snapshot)));
            assert_eq!(lost, [(&b"/srv"[..], good.id)]);
        }
        assert_eq!(host.back_up(&job, &both).losses, []);
    }
}

/// A change in how they are hashed would cut every host off from its series.
#[test]
fn the_ids_of_series_never_change() {
    let jobs = [
        Job { options: vec!["media".into()], tags: vec!["v".into()], ..job("/srv") },
        named(dump("/stdin", "dump shop")),
    ];
    let ids =
        jobs.map(|job| [inherited::source(&job, &KEYS).0, job.choose(&KEYS, Level::FIFTH, &[]).source.0]);
    assert_eq!(
        ids,
        [[1655226655002596699, 4922773401954884284], [11179710916224039797, 1935509342866674449]]
    );
}
