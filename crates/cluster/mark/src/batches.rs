//! Cutting reads of stored chunks into batches.

use cairn_core::Place;

/// What a jump to another pack counts for. It keeps a batch to a few dozen requests:
/// hundreds at once cost a node more in threads than in reading, and crowd out restores.
const JUMP_BYTES: u64 = 128 << 10;

/// Cuts `items`, which are in the order of their places, into runs that cost at most `limit_bytes` to read, or
/// hold a single item.
pub fn cut<T>(items: Vec<T>, limit_bytes: u64, place_of: impl Fn(&T) -> Place) -> Vec<Vec<T>> {
    let (mut batches, mut filled_bytes) = (Vec::<Vec<T>>::new(), 0);
    let mut previous: Option<Place> = None;
    for item in items {
        let place = place_of(&item);
        let is_jump = previous.replace(place).is_none_or(|previous| previous.pack != place.pack);
        let bytes = u64::from(place.len) + if is_jump { JUMP_BYTES } else { 0 };
        filled_bytes += bytes;
        match batches.last_mut() {
            Some(batch) if filled_bytes <= limit_bytes => batch.push(item),
            _ => {
                filled_bytes = bytes;
                batches.push(vec![item]);
            }
        }
    }
    batches
}
