# S3, and export on the nodes

Crawls live in S3, and one client exported ZipNum at 56 to 370 MB/s, which is hours for 3 TB.

## The client

| Option | For | Against |
|---|---|---|
| libcurl, shared | well kept, signs requests | An empty program takes 10.2 ms of CPU to start with it and 1.2 ms without (medians of 200; least 6.6 and 0.8; a busy machine). A look-up has 5 ms in all. It loads about 30 libraries, and the program would need more than libc |
| libcurl, static | | Debian's needs Kerberos, LDAP, GnuTLS and libidn2, some under the LGPL. Not built |
| libcurl, loaded on first use | no cost at start | Hosts need a package, and a process would hold two OpenSSLs. It still leaves listings, XML, retries and uploads to write. Not built |
| The AWS SDK, or aws-c-s3 | complete | Not in Debian 12 |
| libs3 | in Debian | Version 2.0, on top of libcurl and libxml2 |
| Boost.Beast, Boost.PropertyTree and OpenSSL | in the program already, or headers only | The signature is ours to write: about 25 lines |

The last is in use. The signature is checked against the example in S3's reference, and everything against MinIO, which the
tests fill through boto3. SeaweedFS 4.18 passed one job and two exports by hand. AWS itself has not been tried.

## Reading

A piece is one ranged request, read straight into the sorter's buffer, so it takes no more memory than a file. A node with
one thread therefore has one connection. Small requests find the format and the line ends at a piece's borders.

A file is checked again after it has been read. An object needs no second look, since each request carries `If-Match`. Late
arrivals are told apart by the newest time in the fixed listing and not by the node's clock, which may differ from the server's.

ETags could spare a later night the download of known objects. They are not used for that: they are MD5 at best, and a
wrong match would be a wrong table.

A list of paths is read by the nodes and not sent to them, because names count as sorting bytes. Sixteen or more names in one
folder are looked up by listing it, a thousand to a request.

## Export

The client hands out parts and the nodes do the rest. The draft is the only state, so nothing is added to the catalogue or the
leader, and resuming is listing the draft. The price is that an export stops when its client does.

A draft's id is a hash of the version, format and cuts. Two nodes that write the same part write the same bytes, so a node
that was given up for dead and wakes does no harm, and no lock is needed on shared storage.

| On S3 | |
|---|---|
| Write the files in place, then a marker | parts are visible for hours |
| Write elsewhere, then copy | every byte moves twice, and the copying takes long |
| Leave multipart uploads open, then complete them | one short request a file. In use, as in Hadoop's committers |

No option is atomic, so `_SUCCESS` comes last.

## Other servers

Each rule was taken from the service's documents or its users' reports, and put into a stand-in server (`tests/s3_stand_in.py`), since MinIO has none of them.

| Rule, and its source | Chosen | Rejected, and why |
|---|---|---|
| R2: "All parts except the last one must be the same size" (developers.cloudflare.com/r2/objects/multipart-objects) | One size a file, from the bytes of its ranges | A fixed 10 MB, as in Arrow, which limits a file to 98 GB (apache/arrow 41506) |
| B2 answers a conditional PUT with NotImplemented (sathinduga/obsidian-s3-sync-and-backup 78) | Put a claim, then list the claims | Look and then write, which lets two exports both win. Claims on every server, which a crash can leave behind |
| A wrong region gets 301 with `x-amz-bucket-region`, or 400 with the region in the body, and a HEAD may get neither (boto/botocore 1413) | Follow either, and remember it for the bucket. Ask again by GET when a HEAD is refused | A setting for each bucket. HeadBucket, which tells nothing of an expired token |
| Tokens expire | Read the file that `AWS_SHARED_CREDENTIALS_FILE` names, for each request | `~/.aws/credentials` by default, which would sign the requests of nodes that read public buckets unsigned today |

## Measured

1 GiB of synthetic CDX lines, nodes of one thread and 64 MiB, and MinIO, all on one machine of 32 cores under a load of
about 120. Two runs each, in seconds. Such times are noisy: four times the nodes cannot really give more than four times the speed.

| | 3 nodes | 12 nodes | The client's CPU |
|---|---|---|---|
| Sort from files | 9.1, 11.1 | 2.6, 2.9 | |
| Sort from S3 | 9.3, 10.6 | 2.7, 2.8 | |
| ZipNum by the client, on up to 32 threads | 7.0, 5.3 | 1.9, 1.9 | 12.3 to 13.5 |
| ZipNum by the nodes, to a folder | 10.9, 11.8 | 2.2, 1.7 | 0.03 to 0.08 |
| ZipNum by the nodes, to S3 | 18.0, 17.9 | 3.6, 3.3 | 0.03 to 0.08 |

So a client with more cores than the whole cluster is still quicker. Nodes peaked at 46 MiB when sorting and 25 MiB when exporting.
A thread that exports to S3 waits for each upload, and does not compress meanwhile.

Lines of 40 KB took a node of 64 MiB to 84 MiB, with ZipNum blocks of up to 32 MiB. The nodes' blocks now end at a 32nd of a writer's
share of memory.

## Rules of other servers

| Server | Its rule | What nodes do |
|---|---|---|
| Cloudflare R2 | All parts of an upload but the last have one size | They use 8 MiB, or more for a file of over 39 GiB of keys |
| Cloudflare R2 | It unpacks an object that has `Content-Encoding: gzip` | They ask again for the stored bytes |
| Backblaze B2, and servers that ignore `If-None-Match` | No conditional PUT | Of two exports to one target, the one that alone has a claim under `.TARGET.prefixsort-drafts/claims/` wins. A later round of claims [takes over from dead ones](bugs/dead-export-leaves-claim.md) |
