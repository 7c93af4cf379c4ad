# Security: where TLS goes, what it costs, and what a token is

On a secured cluster all connections use TLS, analysts sign in with tokens, and workflows can read only from allowed
folders. This entry gives the design choices behind those three, and what TLS costs. `Host` is the interface through
which a worker gets its sockets, disk and threads, so that a simulator can replace them.

Figures are from a busy 32-core host (load average 60 to 160), on loopback, with an incremental build. Times there swing
fourfold, so processor seconds are the better guide. Each is a median, with its range. Nothing was measured on a fleet.

## TLS is below the `Host` interface

`Host` hands out sockets, so TLS wraps them there, and neither `net` nor the simulator knows of it. Peers and clients
still share one port: the protocol that a caller names in its first message (ALPN) decides whether it must show a
certificate. Asking everyone for an optional one would also work, but makes some browsers prompt. Only the first was built.

## The defaults cost a wide run more than its rows

With 4 workers, TLS was lost in the noise, and we nearly stopped there. One try with 64 workers then took three times as
long. A profile had 37% of all samples in one big-number multiplication: rustls and rcgen both default to P-384, for which
ring has little assembly, and a cold run makes about 2,000 connections. The first guess, that it was the key exchange, was
only a quarter right. The rest was the certificates' signatures.

`bench/tls calibrate --claims 1m --workers 64 --repeat 5`; processor seconds of all workers' threads that move bytes:

| key exchange, certificates | open | secured | more | time, open and secured |
| --- | --- | --- | --- | --- |
| P-384, P-384 (2a4f069) | 3.9 (3.6 to 5.4) | 18.2 (16.3 to 19.9) | 14.3 | 1.35 and 2.89 s |
| X25519, P-384 (3fef808) | 4.1 (3.8 to 4.8) | 15.0 (14.2 to 15.1) | 10.9 | 2.11 and 3.49 s |
| **X25519, P-256** (8eb3b8f) | 4.1 (3.6 to 4.4) | 6.4 (5.9 to 7.0) | 2.3 | 1.57 and 2.26 s |

That is still 36 ms a worker, and 44% of the time of so small a run on so many workers. How much of it is handshakes,
which a second run would not pay, was not measured.

## What it costs the main job

`bench/tls calibrate --claims 10m --cores 16 --repeat 9` at 8eb3b8f: 4 workers and 3 etcd members, new for each run.

| seconds | open | secured |
| --- | --- | --- |
| submit to last released row | 1.88 (1.11 to 3.95) | 1.73 (1.27 to 2.19) |
| workers' processors | 11.1 (10.3 to 14.2) | 11.8 (10.8 to 12.7) |
| of that, the threads that move bytes | 1.36 (1.15 to 2.01) | 1.65 (1.45 to 1.92) |
| the catalog's processors | 0.51 (0.43 to 0.93) | 0.57 (0.49 to 0.70) |

So it adds 0.3 processor seconds where it runs, which is 3% of the workers' total; the medians of the total differ by 6%.
The times show nothing. Earlier sittings, with P-384, gave ratios of 0.71 and 1.08 for them.

## What did not help

`cargo bench -p baton-net`, one link with messages of 64 KiB; processor seconds for a GB, both ends, seven runs each:

| | |
| --- | --- |
| plain | 0.56 (0.46 to 0.78) |
| **TLS as rustls has it: AES-256-GCM, reads of 4 KiB** | 1.18 (1.05 to 1.40) |
| AES-128-GCM | 0.97 (0.88 to 1.28) |
| a read buffer of 64 KiB below TLS | 1.12 (0.87 to 1.79) |
| both | 1.08 (0.82 to 1.56) |

We expected the small reads to matter. No gain showed, and a buffer would take memory on every connection. AES-128 may save
0.2 s a GB, which is within the spread, and not worth explaining to an auditor. Neither was committed. Kernel TLS was not tried.

## Tokens are signed, and revocations only grow

| option | why not, or why |
| --- | --- |
| random tokens, with their hashes in the catalog | without a quorum nobody could be told why their run has paused; a catalog that lost its disks would lock everyone out |
| client certificates | hard in browsers and notebooks |
| a shared secret that signs them | any machine could make an admin's token that outlives the break-in |
| **Ed25519 signatures, and a list of revoked names** | workers need only a public key |

These were reasoned, and only the last was built. The list has, for each name, a moment up to which its tokens are void,
so any two copies merge. A change waits for a fresh list. A read refreshes it side by side, and costs a follower no time.

The first version had two holes. A worker that refused a token from its own copy never told a catalog that had
lost the list; now each worker exchanges it at its start, and every minute. And a request that waited for a version was
judged by the list from before its wait. The first test of that passed, as other requests kept the list fresh.

## Links are judged after opening

To resolve a path and then open it leaves a moment in which a link can change. `openat2` with `RESOLVE_BENEATH` has no
such moment, but refuses absolute links, and links from one allowed root to another, which data folders do have. So the
file is found with `O_PATH`, the kernel is asked where that is, and it is then opened through the handle. A test flips a
link between an allowed and a forbidden folder during 300 submissions.
