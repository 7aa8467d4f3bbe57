# The window of 0.8.0

## The questions

[The last table](where-the-windows-time-goes.md#the-third-run) was made before this release's fixes, many of which add work to each commit. One machine can't give 40 nodes and 177 hosts cores and links of their own. So these need many machines:

1. Where does the window's time go now, with a disk being rebuilt and with a rack silent?
2. What do customers' restores wait for during the window?
3. After the changes that this leads to, are the window and those restores quicker, when old and new take turns on the same machines?
