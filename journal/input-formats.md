# Files that are not what they seem

Release 0.3.0 sorted tar archives, xz data, UTF-16 and error pages as keys and exited with 0. It knew other formats
only by extension and magic number together, and never looked at what gzip or zstd held.

## Refuse, or read

All of them are refused. Reading tar, xz or gzip inside gzip would add libraries and a second window to a node's memory,
and a converted UTF-16 key would no longer be the bytes in the file. None of that was built.

Keys may be any bytes, so a check needs more than a magic number. The head grew from 10 bytes to 4 KiB. Tar is known by its
header's checksum, zlib by unpacking the head (its header can be `x^`), and UTF-16 by being valid text. A test puts
3,300 random files behind the short magic numbers, and none is refused. Each gzip member is checked, since
`gzip -c *` packs any `.gz` file among the others a second time.

Refusing every plain file named `.gz` would be simpler and would catch every failed download. But browsers unpack such
files and keep the name, and 0.3.0 read them. So only those that do not look like keys are refused.

## Which lines are headers

A node that reads the middle of a shared file cannot know what came before, and gzip members do not show in a pipe from
`zcat`. So the rule cannot be "at the start of each member". The options were:

- Drop every line that starts with ` CDX ` or `!`. It needs no state, but loses keys that start with `!`, which 0.3.0 kept.
- Drop ` CDX ` and CDXJ's keywords anywhere, and other `!` lines only in the preamble. This was chosen. The preamble
  ends at 1 MiB, so that a reader of a piece has at most that much to read again.

Trying a CDX file with other line ends showed a loss that 0.3.0 had too: with CR alone, the file is one line, and all of
it was dropped as the header. Such a line is now kept.

## A zstd window

A node refused any frame that stated a window over its limit, and `zstd --long` states 128 MiB for a pipe of any size. The window's
pages are touched only as it fills, so the limit now applies to the lesser of window and content.

## `ulimit -v`

Sorting 1 GB on 32 cores failed at each limit tried, from 60 MB to 2 GB. The data had half of the limit at most, but a thread also
reserves an 8 MiB stack and a 64 MiB malloc arena. Each of those two now gets an eighth of the limit, and all those runs pass.
