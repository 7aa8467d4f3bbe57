# A customer's restore beside a mass restore

## The problem

Each restore has up to 88 MiB in flight. When 2,000 hosts restore from 480 disks, each disk has 360 reads waiting, and a new restore's reads took their turn among those.
A 40 GB guest in five minutes needs each read answered within 0.7 s.

## Options

| Option | Verdict |
|---|---|
| A fair share for each reader | The transport gives that already, and it is a two-thousandth |
| The restore says how large it is | It needs a new request. A hypervisor's guests are also each as small as the customer's |
| Least bytes served first | After an hour, a host of the mass restore has had only twice the guest's bytes |
| **Readers that began together share one turn** | Chosen. A mass restore lasts hours, and a customer's minutes |

Reads queue at their disk before they take memory for their replies. Within a class they go in the disk's order.

## Figures

`cairn-lab node-share --nodes 11 --code 8+3 --disks 1 --reads 360 --stored-megabytes 1200 --megabytes-a-second 48 --megabytes 900` gives one modelled disk its share of the mass restore and of the worst window.
The customer begins 12 s later. The figures include [the journal](write-ahead-journal.md)'s gain, and the order's wasn't measured by itself.

| Three alternating runs | Before | After |
|---|---|---|
| The customer's read, ms: median | 8401; 8315; 8426 | 402; 359; 341 |
| Its 99th percentile | 8764; 8865; 8843 | 589; 656; 710 |
| The mass restore, MB a second | 46.2; 46.0; 46.1 | 64.8; 61.6; 61.3 |
| A shard of the window, ms: median | 227; 245; 238 | 3; 3; 2 |
| Its 99th percentile | 962; 1123; 1077 | 696; 12; 748 |
| Percent of the heads' time that moves data | 41; 41; 41 | 56; 54; 54 |

That projects to about 200 MB a second for the customer. No real `cairn restore` was timed in such a crowd.

## What failed

- **Classes by age alone** made the customer slower, at 12 s for a read. The crowd's first reads were still waiting in the youngest class. A class is now a period in which its readers began.
- **The window's shards took 635 ms** despite the journal. Appends waited up to 280 ms each for the file's lock, which ext4 shares among direct reads. The open volume is now read through the page cache, which took that to 5 ms.

## Limits

A customer who began 5 s after the crowd soon fell into its class, and 1% of those reads took 6 s. So the first minutes of a mass restore give a long restore no lead.
