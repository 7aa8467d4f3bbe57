//! Whether the index ever held a private file under the id that any host could work out from a guess.

use std::collections::HashSet;

use super::{
    facts::Facts,
    verdict::{Claim, Verdict},
};
use crate::record::{Event, Record};

pub fn judge(records: &[Record], facts: &Facts, verdict: &mut Verdict) {
    let mut ever_indexed = HashSet::new();
    for event in records.iter().flatten() {
        if let Event::Dumped { added, .. } = event {
            ever_indexed.extend(added);
        }
    }
    let secrets = facts.sent_by_tag.values().flat_map(|sent| &sent.manifest.secrets);
    for ids in secrets.filter(|ids| ids.is_in(&ever_indexed)) {
        verdict
            .expect(Claim::SecretsStayPrivate, !ever_indexed.contains(&ids.shared), || format!("{ids:x?}"));
    }
}
