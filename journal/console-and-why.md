# The console, and "why was this claim flagged?"

Every worker serves a web console that shows runs, their state and their output. `baton why` answers an investigator's
question about one flagged claim: in which iterations it was flagged, and by which rules and thresholds. This entry
gives the design of both.

Neither may slow the main job or show what is not saved. Only the designs that were chosen were built.

## `why` searches, and has no index

An index from key to versions would be written on the way of every checkpoint, for a question that is seldom asked and
whose key is not known beforehand. So `why` goes through the saved versions, on a worker, by the same `Worker::read` as
any client; that it sees only what is saved needs no argument of its own. It answers a stretch at a time and says where
to go on, so no request grows with the run.

`baton why RUN review_queue 433281` on calibrate at a million claims (100 versions, 320,000 rows) took 0.07 s in three
of five tries, 0.08 s and 0.15 s, on a busy 32-core host. The time grows with all that the run has released, in any sink.

## Which thresholds, and which rules

A workflow declares no key for a sink or a state table, and I did not want to ask for one.

- A sink's `order_by` looks like its key, but calibrate's is `region, place`, and an analyst has a claim's number. So a
  bare key is the first column that ends in `_id`, the answer says which that was, and any columns can be named.
- State rows were first matched by name, on the leading columns that tell them apart. That was a guess, and an independent check
  caught it: a claim that was joined by its provider's region was shown the cutoff of its own. Always showing the whole table is
  right, but is 64 rows for calibrate, and is cut at 1,000. So `plan/src/state_links.rs` follows the equalities of joins and filters
  to the sink's columns, and only without such a link is the whole table shown. The links are worked out for each question, and are
  not stored, so older runs get them too. The engine's own casts compare the values.
- My first rule was to show every state row that can affect the row. For calibrate that is all of them, because a claim is listed only
  if its provider has three flags, in any regions. So other rows that went through the *same* join do not count. Any other total over
  the state, a second join, or a `UNION` branch without the join gives the whole table. That exception was too wide at first: the
  independent check found that `lead(cutoff)` judges a row by its neighbour's cutoff. It now ends where a total reads the state's values.
- Rules cannot be evaluated again: the columns that they name are not in the sink. Taking any list of integers for the
  rules that hit goes wrong with two rule sets, or with a list that a carried table brings from an older version. So
  `plan/src/lineage.rs` follows `rules_hit` through the graph, and without it no rule is marked.
- Carried tables are only named. They may have a row for every claim, and a checkpoint keeps their newest version alone;
  keeping all would put that on every run's disks, for a seldom asked question. Saying nothing was worse: the state that
  was shown looked like the whole reason.

## Plain modules, drawn by hand

There is no Node.js in the build, and a fleet may have no way to the internet. A plotting and a layout library could be
copied into the repository, but as minified files that no one reviews, beside a token. Ours are under 100 lines each.

Everything reaches the page through `lib/dom.js`, as text nodes. The Content-Security-Policy demands Trusted Types, so
that a browser which knows them refuses `innerHTML` even if someone writes it later. A test tries both.

JSON numbers above 2^53 are rounded by JavaScript, and a click would then ask about the neighbouring claim. The console
reads them as `BigInt`, and rows pass through Rust as text.

The console polls. Pushing would need a stream from each worker, whether or not the picture is looked at; a hidden tab
asks for nothing, and a run of 1,000 workers is looked at every 3 s.

## What the pictures taught

- Markers on the wire are gone in microseconds, so counting them would show nothing. The beads are those that have been
  sent and that the receiver has yet to pass, worked out from how far each worker has come. That needs no code in a channel.
- They were labels at first, such as `v728 ×3`, and three edges from one stage made an unreadable heap. Now a version
  is a colour.
- At any instant some worker is behind, so a slow channel is one that stays so over several looks. With one of four
  workers stopped for 30 ms of every 34, the console named that one: it is the picture in the README.
