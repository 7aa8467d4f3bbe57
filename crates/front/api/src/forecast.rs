//! What a drain or a change of the code would do, and whether that needs a person's consent.

use cairn_ledger::Margin;
use cairn_ledger_policy::forecast::Forecast as Planned;
use serde::Serialize;

/// What the default codes bear.
const USUAL_MARGIN: Margin = Margin { nodes: 2, domains: 1 };

#[derive(Clone, Copy, Serialize)]
pub struct Forecast {
    pub written_bytes: u64,
    /// How full the cluster will be. `None` if that isn't known.
    pub percent_full: Option<u64>,
    /// The room that has to be added first.
    pub lacking_bytes: u64,
    pub bears: Margin,
    pub will_bear: Margin,
    pub gives_up_redundancy: bool,
}

/// The redundancy that a change gives up. Ask a person before carrying it out.
#[derive(Clone, Copy)]
pub struct Sacrifice {
    pub now: Margin,
    pub after: Margin,
}

impl Forecast {
    pub(crate) fn of(planned: &Planned) -> Self {
        Self {
            written_bytes: planned.written_bytes,
            percent_full: planned.fill.map(|fill| (fill * 100.0).round() as u64),
            lacking_bytes: planned.lacking_bytes,
            bears: planned.bears,
            will_bear: planned.will_bear,
            gives_up_redundancy: planned.gives_up_redundancy(),
        }
    }

    pub(crate) fn sacrifice(&self) -> Option<Sacrifice> {
        self.gives_up_redundancy.then_some(Sacrifice { now: self.bears, after: self.will_bear })
    }
}

impl Sacrifice {
    /// Whether as much is left as the default codes bear. Where nobody can be asked, a warning is then enough.
    pub fn leaves_usual_margin(self) -> bool {
        let Self { now, after } = self;
        after.nodes >= now.nodes.min(USUAL_MARGIN.nodes)
            && after.domains >= now.domains.min(USUAL_MARGIN.domains)
    }
}
