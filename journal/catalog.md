# The catalog: revisions, and moving between etcd members

The catalog is the small, consistent store in which Baton keeps one record for each run. It is etcd on a fleet, and an
embedded database on one host. Its only write is a compare-and-swap, called a swap here. This entry explains what a swap
compares, and how the client fails over between etcd members without reporting a false result.

Figures are from one 32-core machine that was busy with other work (load average 120 to 170), on loopback.

## Revisions are random numbers

A version is saved by a swap: write the run's record if it is still at the revision that was read. The obvious revision
is etcd's own `mod_revision`. But that is a counter, and it starts again when a cluster is rebuilt from an old or empty
disk. A worker that was paused meanwhile could then hold a number that matches somebody else's write, and pass the fence.

| option | why not, or why |
| --- | --- |
| etcd's revision | repeats, as above |
| that, with a generation that the launcher raises | a cluster whose disks all went back in time does not know that it did |
| compare the whole old value | the client must keep and resend up to 1 MiB |
| **a random 64-bit number, stored with the value** | needs no knowledge of the past |

etcd compares only whole values, so each entry has a second, small key with the revision alone. The embedded catalog
draws its revisions too. `revisions_do_not_return_with_a_new_disk` checks both.

## Ask a second member, and do not give up on the first

A paused member accepts a connection and says nothing. A short timeout would find that out, and would also fail every
write on a disk whose fsync takes half a second. So after 200 ms the request goes to the next member as well, and the
first answer wins. With a minority paused for up to 3 s, the longest gap between the acknowledged writes of six writers
had a median of 48 ms over 28 faults, and was 2 s at worst, which is an election
([the runs](returning-catalog-members.md#what-it-costs)).

Sending a write twice is where a catalog can come to lie:

- A swap from a given revision takes effect once at most, since that revision never returns. The client draws the new
  revision itself, so a copy that finds it in place knows that its twin succeeded.
- A copy that is refused proves nothing: its twin may have succeeded, and been overwritten. So the answer is "refused"
  only when every copy was, and otherwise "unavailable". With that check taken out,
  `a_swap_that_took_effect_is_never_reported_as_refused` failed in its seventh round. The first version said "unavailable"
  for any refusal of a request sent twice, which on a slow disk would have been every refusal.
- A creation or a removal can take effect twice, a late copy hitting the key's next life. These are sent once, to a
  member that has just answered a read.

## The JSON gateway, and redb

etcd's gRPC clients need `protoc` to build. Its JSON gateway needs only the HTTP client that we have anyway. gRPC with
hand-written messages was not built, so what the gateway costs is not known. The embedded catalog is redb behind one
thread, with one fsync for all the requests that wait; redb brings atomic commits and checksums.

`BATON_CATALOG=... cargo bench -p baton-catalog --bench swaps`, with records of 2 KiB:

| | one writer, median | 120 writers |
| --- | --- | --- |
| embedded (one run) | 1.9 ms | 8,700 swaps/s, median 12 ms |
| etcd, three members (seven runs) | 3.4 to 4.8 ms | 590 to 1,290 swaps/s, median 86 to 178 ms |

That is enough for 120 runs that save a few times a second, and not for a swap per iteration of each. Over the seven
runs etcd's database grew 30, 46, 58, 58, 60, 60, 60 MB: keeping ten seconds of history holds it level.
