# What an independent check tried against the catalog's evidence

It went through [the safety argument](../evidence-for-the-catalog.md#why-it-is-safe) for L11, L12, L16, H8 and H13 to H15, and aimed
five new histories at it.

| history | outcome |
| --- | --- |
| a term that only one disk remembers | [a new bug](N-catalog-a-stray-record-of-a-forgotten-term.md), fixed |
| one or two newcomers beside the survivor of two | [lost an order](N-catalog-a-newcomer-known-to-one-disk.md), fixed |
| a newcomer beside a cluster of one | [loses an order](N-catalog-a-backup-of-a-cluster-of-one-machine.md), open |
| a restore of etcd that is moved into the launcher's folder | [is noticed now](N-catalog-a-restore-with-batons-token.md) |
| only a leaving witness can vouch for new workers | held; the story `leaving_witness` fails in 20 of 20 seeds if it may not |

By reading, it found that a retired worker vouched as a witness before it had enrolled again. It no longer does.

It swept 1,500 new seeds of ten stories before these fixes, and none failed. After them it swept 200 new seeds of `failing_catalog`
and 600 new random ones. One failed, for [a reason outside the rule](N-orders-a-repeated-order-gives-a-bare-summary.md). One changed
check had become less strict, and had hidden [a leftover record](N-catalog-a-deleted-runs-record-stays-in-one-file.md).

H8, and H14 under new names, end with `baton forget`. There the worker that cannot read or write its disk may be the only one that
knows better, or may later recover the catalog without the others, so waiting is the only safe thing. The same holds for the tests
that now forget a machine after a power cut: in each, every worker that answers has started from its disk.
