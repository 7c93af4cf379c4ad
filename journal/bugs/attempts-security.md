# Attempts to break the fixes of security

An independent check, of S1 to S3 and S5 to S8.

| row | what was tried | what it found |
| --- | --- | --- |
| S1 | The keys of plans, prepared tables, cached columns, fetched matches, fixed columns, dictionaries, settled rows and each thread's remembered results were read, for what they leave out or frame ambiguously. No case was run. | Nothing. |
| S2 | 1 case, with workers whose clocks are 30 s fast. | A token that is made right after a revocation is revoked too. That is the [known cost](N-api-revocation-by-a-slow-clock.md) of not knowing which clock is right. |
| S3 | 47 requests from a page in Chromium to `baton up --etcd`: `fetch` with seven spellings of the host to all three ports, a forged `Host`, a beacon, a WebSocket and a form. One to a member that was started by hand. | None of the 47 wrote. The last did, which has [since been fixed](N-catalog-web-pages-write-to-a-plain-etcd.md). |
| S5 | 11 runs through links that were removed before the restriction: chains, a linked root, 150 linked files, and six streams whose linked batch fails the run. | Ten are refused to an outsider. The run whose batch could not even be listed stays open. It has read nothing there, and its error has only a file's name. |
| S6 | 10 joins with `<` and `>` under little memory, before and after the fix. One column that starts at 1. | Three of the joins [were paused](N-optimizer-a-range-is-not-estimated.md). The column's [greatest value](N-connectors-the-span-was-the-greatest-value.md) was in the catalog. |
| S7 | The decoding of paths, queries and bodies was read. No case was run. | Nothing. |
| S8 | 66 queries, each to a sink and a state table: 13 types, nested ones too, hidden by `CASE`, `nullif`, `OFFSET` and outer joins; parts of texts and lists; constants; failed casts. | Nothing. |
