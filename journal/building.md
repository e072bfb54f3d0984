# Building, packaging and sanitizers

On a bare machine 0.3.0 was hard to install. The fixes below were tested in `debootstrap` folders of
Debian 12 and 13. Times are from a 32-core machine under a load of 30 to 60, so they are noisy and on the long side.

## Packages

The quickstart installed everything that any test needs. One of those packages, `libomp-19-dev`, conflicts with every
other version, so apt removed `libomp-dev`. Only a benchmark needed it, for three declarations in a header that ips4o
includes and never calls in a sequential sort. `bench/no_openmp/omp.h` now supplies them. `scripts/setup` has a list
for each purpose, and stops if apt would remove anything.

One conflict remains: on Debian 12, Boost 1.81 and the default 1.74 exclude each other. The script names the
conflict and leaves the choice to the user. Accepting 1.74 was tried: the HTTP server does not compile with it, and its
Boost.Regex is not header-only.

## The compiler

A failed first `make` left a CMake cache that spoiled the next one. `cmake --fresh` drops it. Compilers other than Clang 19
or later are refused: g++ 12 miscompiles a coroutine into a double free, and `sorter/line_scan.cpp` uses Clang's vector types.

## Highway

Debian ships no static Highway, so only its headers can be used. In 1.0.3 (Debian 12) vqsort's entry point needs the
library for its random seed, so we call the recursion below it. In 1.2 (Debian 13) that has changed, but `VQSortStatic`
needs no library. Each version takes its own branch. The speed of 1.2 was not measured.

## OpenSSL

The same objects are linked twice: with static OpenSSL for the binary that is copied to hosts, and with the system's for
the package. That costs one link, where a second build folder would cost a whole build. `dpkg-shlibdeps` writes the
dependencies, since Debian 13 renamed the library's package.

## Precompiled headers

They are [now used](quick-ci.md#compiling) where there is no ccache. The first try was one header with 16 standard headers, fmt and protobuf:

| File | CPU seconds without | With |
|---|---|---|
| `text/pack.cpp` | 3.5 | 1.9 |
| `job/scheduler.cpp` | 5.1 | 3.0 |
| `base/size.cpp` | 5.1 | 3.5 |
| `exchange/parcel.cpp` | 5.4 | 3.6 |
| `leader/records.cpp` | 6.3 | 5.2 |
| `cli/rm.cpp` | 14.9 | 15.2 |

That is a fifth less in all. But two copies of a small trial project then shared nothing in ccache (0 hits of 2), even
with `base_dir`, `-fno-pch-timestamp` and the sloppiness settings for such headers. A second checkout that builds from the
cache is worth more. Such a header would also hide missing includes, like the one that stopped Debian 13.

## Sanitizers

There are two builds, since the thread sanitizer excludes the address sanitizer. At `-O1` they took 44 (address and
undefined behaviour) and 30 (thread) minutes of CPU. Reports go to files, and any file fails the run: the fault harness
kills nodes, so an exit code would not show a race in one. The fault runs drop only their check of peak memory, which
shadow memory inflates. Unit tests run one a process, because `exchange`'s took 218 s in a row under the thread sanitizer.
CI runs the two side by side, since each ends on a few long tests that leave most cores idle.

The first runs, on the code of 0.3.0, found:

| Sanitizer | Finding | What was done |
|---|---|---|
| address, undefined | nothing, in the unit tests and four seeds | |
| thread | a crash at load: the resolver of `target_clones` runs before the sanitizer starts | the loop uses `run_fastest`, like the others |
| thread | 62 races on freeing an exception's message | suppressed: libstdc++'s atomic count is not instrumented |
| thread | a race on a shared certificate, in 2 of 4 seeds | suppressed: it is inside OpenSSL, whose atomics are not instrumented |
| thread | a unit test of `SliceServer` failed 3 of 65 runs, with no race | it compared packed bytes, and the clock chooses the codec |

With the suppressions, 12 seeds of 12 passed. Since calls from OpenSSL are ignored, the sanitizer will not see two threads
that share one TLS connection, unless they also share state of ours.
