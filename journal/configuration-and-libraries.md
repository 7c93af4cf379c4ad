# One configuration, and which small parts are left to libraries

This entry is about the code around the engine: how the `baton` command reads its settings, and which hand-written parts of
the HTTP API and the command line were replaced by libraries. None of it is on the path of a row.

## Settings

**Problem.** The binary read 22 `BATON_*` variables, and one more for each PostgreSQL connection, in ten files of five
crates. Most readers fell back to the default when they could not parse a value, and nothing noticed an unknown name.
Reading them all side by side showed what that had cost:

- `BATON_INSECURE=flase` counted as true, and allowed a node to listen on the network without authentication.
- `BATON_LOG=debgu` was taken for the name of a module, and turned off all of the log but the audit lines.
- `bench/guesses` set `BATON_REPLAN=usual`, which has never been a value. It happened to mean the default, as intended.

**Options.**

| option | verdict |
| --- | --- |
| A configuration file, with `figment` or `config` | Not built. Workers are started by systemd units with an environment file, so a second file would add rules of precedence and nothing else. |
| `envy`, with serde | Not built. It parses into a struct, but a program cannot read the doc comments back, so the reference would be kept by hand. |
| **A clap struct whose fields are only read from the environment** | Clap already parses the options. It gives types, defaults, lists of allowed values and suggestions, and the reference can be generated from it. |

`crates/cli/src/config.rs` has the struct. The six variables that stand in for an option, such as `BATON_CLUSTER`, stay on
that option, and the same file collects their names from clap. `baton config` prints
[docs/configuration.md](../docs/configuration.md). `tests/test_configuration.py` fails if that page is stale, or if other code
reads the environment.

Other crates are handed typed values. Two settings hold for a whole process, because they are read deep inside kernels: which
kernels are used, and which vector instructions. `main` sets those before it looks whether the process is a sandbox, so a
sandbox gets them too.

**The cost.** An unknown name is an error and not a warning, since a warning in the log of one of 400 workers is not read.
So a variable has to be removed from a host before Baton is taken back to a release that does not know it. The code also grew,
by 241 lines of Rust (`git show --stat a73bdeb`), for the declarations with their help, the checks and the generated page.

## Libraries

The rule is to use a well-kept library unless ours has a gain that can be counted. "New crates" are those that
`cargo tree -e normal,build` lists after `cargo add` in an empty package, and that `Cargo.lock` did not have.

| part | ours | library | new crates | decision |
| --- | --- | --- | --- | --- |
| Prometheus's text format | 43 lines | `prometheus` 0.14 | 1 | **Replaced.** It checks names, escapes labels, and has the histograms that we will want. |
| Metrics of the process | 27 lines | its `process` feature | 4 more | Kept. The library counts processor time in whole seconds, and brings a second version of `rustix`. |
| Tables in a terminal | 20 lines | `comfy-table` 8 | 0 | **Replaced.** Arrow already uses it. Ours counted characters, so wide ones such as 東京 broke the columns. |
| Signing and checking tokens | 17 lines, over `ring` | `jsonwebtoken` 12 | 27 | Kept. See below. |
| | | `pasetors` 0.8 | 5 | Kept. |
| `docs/openapi.yaml` | 503 lines | `utoipa` 6 | 4 | Kept. See below. |
| Sizes such as `4G` | 8 lines | `bytesize` 2 | 1 | Kept. It reads `4G` as 4,000,000,000 bytes, so every `--memory 4G` would shrink by 7%. |
| Times such as `30m` | 6 lines | `humantime` 2 | 1 | Kept. It would save three lines. |
| The client's retries | 7 lines of backoff | | | Kept, and no library was tried. The rest is failover and hedging between nodes, by their roles in a run. |

**A wrong guess.** We expected the metrics to get shorter. They went from 173 lines to 175 (`wc -l crates/api/src/metrics/*`),
because the library wants a registry, and what a scrape shows depends on who asks. The gain is only that the format is no
longer ours to get right. Names, types and labels are unchanged; a family without samples is now left out.

**Tokens.** The cryptography is already a library's: a token is JSON with an Ed25519 signature by `ring`, and has no header that
could choose another algorithm. `jsonwebtoken` comes with two backends: `aws-lc`, which `deny.toml` bans, and RustCrypto,
which brings RSA and two NIST curves that we would never use. One can write a backend over `ring`, but that is more than
the 17 lines. `pasetors` brings a second implementation of Ed25519. A JWT would pay once tokens come from a company's identity
provider, and that is the time to change.

**OpenAPI.** We did not build the generated version, so this is a judgement. The file describes 23 operations and 29 schemas.
Its summaries and responses would move into attributes on the handlers, and the schemas would become derives in the `protocol`
crate. An attribute can be as untrue as a line of YAML, so the test would have to stay: `tests/test_descriptions.py` calls every
operation on a real cluster, refuses any field that the file lacks, and compares the file's routes with the router's. Against this
choice: a renaming script has once left a dangling reference in the file, which a derive would not have allowed.
