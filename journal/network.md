# The network layer

Every byte between nodes counts against a bound, must land in the right counter, and crosses one of up to
2,000 connections that a node with 64 MiB keeps open. That shaped three decisions. The hello and the checks without TLS have since
changed: see [smaller-wire.md](smaller-wire.md).

## Figures

`taskset -c 15 build/network_bench`, on one core of a shared AMD EPYC (Zen 4) under other load. Caller and
server share that core, so a rate includes the work of both ends. One run each: the rates moved by up to
1.4 times between runs, and the byte counts not at all.

| | Plain | TLS, OpenSSL's records | TLS, own records (kept) |
|---|---|---|---|
| Handshake, from the dialer + from the listener | 42 + 25 B | 273 + 212 B | 273 + 212 B |
| Framing of a 100 B call and its reply | 20 B | 52 B | 52 B |
| Heap of an idle end | 1.1 KB | 14.9 KB | 1.8 KB |
| Connect, handshake and first call | 0.27 ms | 1.0 ms | 1.1 ms |
| 100 B each way, one at a time, calls/s | 28,900 | 18,000 | 19,900 |
| 100 B each way, 64 at a time, calls/s | 45,800 | 32,700 | 36,800 |
| 16 KB each way, MB/s | 753 | 316 | 600 |
| 500 KB each way, MB/s | 740 | 315 | 581 |

The plain column of the run that gave the middle one was 18 to 30% slower than shown, so only part of the
gap in speed between the two TLS columns is real. Large messages add 22 B for each 16 KiB under TLS.

A node that calls 999 peers and is called by them sends 999 x 485 B = 473 KiB of handshakes, more than the
bound's 256 KiB. They are charged to the job that first needs the connection, so the planner must pay for
them. Connections stay open, and later jobs pay nothing.

## Who pays for a handshake

The listener writes its half of a TLS handshake before it has seen a frame, yet its bytes must be on the
meter before the peer can see them. Counting them later breaks that rule, and counting them as upkeep breaks
the definition of upkeep. So a hello of about 35 bytes goes ahead of TLS, names the job and counter, and is
signed with the secret. It also lets the listener say "wrong secret" or "wrong node" in one byte, where TLS
would say "binder does not verify", and a stranger never makes a node allocate a TLS session. The price is
that an observer sees node numbers and a job number. An observer can also replay a hello: that gets no further
than the handshake, but makes the listener start one, and count its few hundred bytes against that job.

The handshake keeps X25519, about 90 of its bytes, so that a secret that leaks later does not open recorded
traffic. No TLS record holds parts of two frames: that costs 22 B a message, and makes the owner of every
byte plain on both ends.

## Memory of an idle connection

The first version drove OpenSSL through a custom BIO with `SSL_MODE_RELEASE_BUFFERS`. The guess was that
buffers were the cost. Without them an end still held 14.9 KB, which is 30 MB at 2,000 connections. That
version is commit 88dc8d3, "Add framed, metered connections with TLS".

Now OpenSSL runs the handshake, hands over the two traffic secrets and is freed, as it would be under kernel
TLS. The records are sealed with one OpenSSL AES-GCM context a thread. The drawback is 150 lines of protocol
code of our own, so a test exchanges records and key updates with OpenSSL's record layer in both directions.

## Finding damage and dead peers

A checksum at the end of a frame cannot find a flipped bit in its size: the reader waits for bytes that never
come. So the header has two check bytes of its own, and a connection that stops inside a frame for 30 s is
closed. Under TLS both checks are left out, which saves 12 B a call.

TCP keepalive every 10 s on the million connections of 1,000 nodes on one machine would be 200,000 packets a
second. A connection is probed every second or two only while a call is open on it, and otherwise every five minutes.
