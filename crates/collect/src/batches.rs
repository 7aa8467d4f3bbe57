/// Cuts `items` into runs that weigh at most `limit_bytes`, or hold a single item.
pub fn by_bytes<T>(items: Vec<T>, limit_bytes: u64, bytes_of: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut batches, mut filled_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let bytes = bytes_of(&item);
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
