//! The order in which a job takes its guests. See `journal/turns.md`.

use cairn_core::Timestamp;
use serde::{Deserialize, Serialize};

/// What a guest's earlier turns say of its next.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// When the job first found it, if it has never been saved.
    pub found: Option<Timestamp>,
    /// When it took over half of a run without being saved, or when it last went first since.
    pub overran: Option<Timestamp>,
}

impl Standing {
    /// Of a guest whose turn `began` then, and wasn't saved.
    pub fn after_failure(self, began: Timestamp, went_first: bool, took_most: bool) -> Self {
        let overran = match self.overran {
            Some(earlier) if !went_first => Some(earlier),
            earlier => (earlier.is_some() || took_most).then_some(began),
        };
        Self { overran, ..self }
    }
}

/// The guest that has waited longest comes first. But those that have overrun may each need the whole run again, so they take
/// turns at one lane, and the others of them come last. `look` gives when a guest was last saved, and its standing.
pub fn arrange<T>(guests: &mut [T], look: impl Fn(&T) -> (Option<Timestamp>, Standing)) {
    guests.sort_by_key(|guest| {
        let (last_saved, standing) = look(guest);
        (standing.overran, last_saved.or(standing.found))
    });
    if let Some(first) = guests.iter().position(|guest| look(guest).1.overran.is_some()) {
        guests[..=first].rotate_right(1);
    }
}

#[cfg(test)]
mod tests {
    use super::{super::lanes::READING, *};

    const WINDOW: u64 = 100;

    /// How often each guest is saved in 20 nights, if each needs so much of the window. The last is new.
    fn saves(needs: &[u64]) -> Vec<u32> {
        let mut guests = vec![(Some(Timestamp(0)), Standing::default(), 0); needs.len()];
        guests[needs.len() - 1] = (None, Standing { found: Some(Timestamp(1)), overran: None }, 0);
        for start in (1..=20).map(|night| night * 1000) {
            let (mut order, mut lanes) = (Vec::from_iter(0..needs.len()), [0; READING]);
            arrange(&mut order, |&guest| (guests[guest].0, guests[guest].1));
            for (number, guest) in order.into_iter().enumerate() {
                let lane = lanes.iter_mut().min().unwrap();
                let (began, (last_saved, standing, count)) = (*lane, &mut guests[guest]);
                *lane = WINDOW.min(began + needs[guest]);
                let time = Timestamp(start + began);
                if began + needs[guest] <= WINDOW {
                    (*last_saved, *standing, *count) = (Some(time), Standing::default(), *count + 1);
                } else {
                    *standing = standing.after_failure(time, number < READING, (*lane - began) * 2 > WINDOW);
                }
            }
        }
        guests.into_iter().map(|(.., count)| count).collect()
    }

    #[test]
    fn guests_that_never_fit_cost_the_others_one_night() {
        assert_eq!(saves(&[500, 500, 1, 1, 1]), [0, 0, 19, 19, 19]);
    }

    #[test]
    fn each_guest_that_fits_the_window_is_saved_again_and_again_however_full_that_is() {
        for needs in [&[40; 9][..], &[500, 500, 99, 30, 30, 30, 30], &[90, 90, 90, 90, 5, 5]] {
            let saves = saves(needs);
            assert!(needs.iter().zip(&saves).all(|(&need, &count)| need > WINDOW || count >= 3), "{saves:?}");
        }
    }
}
