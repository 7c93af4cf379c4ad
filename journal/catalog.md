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

## A circuit breaker for outages

An independent check on 64 workers with TLS killed two of three members for 13 s, and the catalog was unusable for 48 s
after their restart. The members logged about 20,000 requests that their callers had abandoned. The client had two ways
of multiplying its load just when etcd could least bear it:

- A call without an answer sent another copy every 400 ms. A request that waits holds its HTTP/1.1 connection, and one
  that is abandoned closes it, so each such copy cost a TLS handshake.
- After an election, reads wait until a launcher has written the stamp that names the catalog's incarnation. Every copy of
  every read looked for it each 20 ms. A launcher has one second to read the stamp, write it and read it again, so these
  reads could hold up the very write that they waited for. This part is inferred from the code and the logs: the restarted
  members were taking requests 18 s before any launcher reported a quorum.

Now a call that has asked every member in vain opens a circuit breaker (`etcd/breaker.rs`). Until a probe finds a member
that can serve a read, no call of that worker sends anything. The calls wait, up to their usual 5 s, and do not fail at
once, so that an election still costs time and no errors. Each member has one probe at a time, with jitter. With a single
probe for all members, a paused member would hold it for 5 s. The wait for the stamp grows by a quarter each time, up to 2 s.

`bench/catalog-outage BATON WORKERS CLIENTS` repeats the outage on one host, with clients that ask one worker for a status.
"Before" is commit 700f9a2. The host was busy (load average over 100).

| | connections a second from that worker, before | after | from the restart to a write, before | after |
| --- | --- | --- | --- | --- |
| 4 workers, idle (three runs) | 2.5 to 2.6 | 0.2 | 0.7 to 1.3 s | 0.4 to 1.7 s |
| 4 workers, 20 clients (three runs) | 64 to 67 | 0.2 | 1.5 to 1.7 s | 1.0 to 1.7 s |
| 64 workers, 150 clients, all under `taskset` on two cores | 275 to 279 | 0.2 | no quorum after 80 s (two runs) | 9.5, 10.8 and 17.8 s |

In a fourth run of the last row, the new build had not finished its first start after 110 s, before any fault. A swamped
cluster of the old build had been left running on the same two cores. So the breaker does not save members that get no
processor time. It has a price too: a probe that is lost in a partition is replaced only after 5 s, unless TCP gets it
through sooner, where a call used to dial anew every 400 ms. That delay has not been measured.

In `without_a_quorum_calls_share_one_probe_and_go_on_afterwards`, 50 calls may make one connection a second between them.
Without the breaker they made 350 in 5 s.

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
