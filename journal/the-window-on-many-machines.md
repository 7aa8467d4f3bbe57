# The hourly window on many machines

## The questions

One machine has run the target's counts only one at a time: 17,000 waiting backups that carry no data, two million snapshots on six nodes, or an index of 32 million entries.
It can't hold 4,250 client processes beside 40 nodes, or an index of billions of entries. So these need many machines:

1. How long do 16,500 real backups take when 4,250 machines begin at once, against 40 nodes with 1.6 million snapshots and billions of index entries, beside expiry and collection? What binds: the leader, the queue, the slicer or the index's servers?
2. How much longer is that if the leader or a rack is lost at the peak, and does every confirmed backup still restore?
3. Do runs with fewer bytes predict one with four times as many?

The smallest cluster that answers them has 40 nodes of 4 cores, and enough memory elsewhere for 4,500 clients at once, which is 40 machines of 8 cores.
