# Packaging, and the size of the binary

An analyst needed a Rust toolchain to try Baton. `scripts/package` now has maturin build a wheel, and puts that wheel's binary into an archive, so both come from one build.

The stripped binary had 139 MB at fc3fce1, and the aim was half of that. **It is missed: the profile `dist` gives 103 MB**, or 41 MB with gzip. The next two sections are of commit ddb02e3, before Kafka's client was added.

## What takes the room

With Delta and Iceberg, the usual build had grown to 175 MB stripped: 130 of code, 26 of unwinding tables, and 19 of data and relocations. By `nm -S`, the code is mostly generics that many crates and
codegen units each instantiate: 41 MB of `core` and `alloc`, 13 of `sqlparser`, 7 of `arrow_array`, and 8 of serde. `iceberg` also brings a second, older Arrow.

| change | size |
| --- | --- |
| the usual build, stripped | 175 MB |
| LTO, one codegen unit, and `opt-level` `s` or `z` for 30 crates that touch no rows | 102.8 MB |
| with the linker's folding of identical code | 101.8 MB |
| and with packed relocations | 98.7 MB |

The three changes of the second row were not measured apart, as one such build takes 70 minutes of processor time, 24 of them on one thread with 8 GB. Folding is left out: it gains 1%, and only some linkers have it.
Packed relocations need glibc 2.36, which would shut out Ubuntu 22.04. The unwinding tables, still 11 MB, must stay, because a panic in a run's rows pauses only that run.

We had guessed 75 MB. What is left is flat: of 81 MB of code, `core` has 12 and no other crate over 4.

## Speed

These are processor seconds of a whole `baton run --workers 2`, on 2 million claims and two cores of a busy host. Each is the median of three turns, with its range. All digests were equal.

| workflow | `release` | `dist` | ratio |
| --- | --- | --- | --- |
| `calibrate` | 1.35 (1.26 to 1.38) | 1.17 (1.16 to 1.26) | 0.87 |
| `rings` | 1.17 (1.13 to 1.19) | 1.09 (1.03 to 1.10) | 0.93 |
| `logistic` | 2.66 (2.16 to 2.68) | 2.29 (1.72 to 2.37) | 0.86 |
| `rulebook` | 1.74 (1.66 to 1.82) | 1.58 (1.53 to 1.59) | 0.91 |
| `kmeans` | 1.27 (1.24 to 1.29) | 1.14 (1.08 to 1.16) | 0.90 |
| `keywords` | 1.04 (1.03 to 1.24) | 0.93 (0.91 to 1.26) | 0.89 |
| `manyrules` | 3.01 (2.86 to 3.11) | 3.00 (2.86 to 3.13) | 1.00 |
| `export` | 1.76 (1.74 to 1.82) | 1.81 (1.69 to 1.85) | 1.03 |
| the tutorial's, on its own data | 0.64 (0.60 to 0.70) | 0.61 (0.56 to 0.61) | 0.96 |

Delta, Iceberg and S3, whose libraries are built for size, were not timed.

## With Kafka

librdkafka and OpenSSL came since, and the usual build has 193 MB. Against that, some 35 more cold crates are built for size, and DataFusion's aggregates give only their types, so their kernels are not linked.
At 2c7ee6e3 `dist` has **103.0 MB**: the savings, which were not measured apart, only make up for the growth. On seven workflows it took 0.79 to 0.97 of the processor time of 43077cf6's
usual build, in three turns of `bench/against` on 10 million claims, with equal digests.

**With `baton-cli` built for size too it had 96.4 MB, and `rulebook` took six times as long**, `calibrate` 1.8 times. That crate touches no rows, but the link-time optimizer takes its level from it, for all crates.
That is also what an attempt at 70 MB would cost, and it was still 26 MB short. Of those 96 MB, 23 were data, relocations and unwinding tables, 9 were C, and about 22 were the kernels of
Arrow, Parquet and DataFusion's functions, for each type. So the aim needs a slower binary, or one with fewer functions and connectors.

## The tests

They pack the usual build, so nothing is compiled again, and `dist` is not built in CI. To cargo, the clone that pip makes of a git URL is all new. So that test shows cargo the checkout in its place, and
checks only what pip and maturin do with the committed files.
