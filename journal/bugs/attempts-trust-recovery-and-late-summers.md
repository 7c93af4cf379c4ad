# Attempts on a stream's trust, on the vote after a recovery, and on summers after 2099

An independent check of three fixes, above all for what they made worse: [a stream's trust in its store](N-inputs-a-stream-trusts-a-store-that-it-has-seen-left.md),
[the vote before a recovery](N-inputs-a-vote-before-the-catalog-has-recovered.md), and [zones in texts](N-functions-a-zone-in-a-text-has-no-summer-after-2099.md).
Each fleet had five machines and two streams. Most expressions were compared with 149804f.

| what was assumed | cases | found |
| --- | --- | --- |
| two machines on a shared store go on, also after all have restarted, under a new coordinator, and after one had a copy | 4 fleets | nothing |
| three machines go on with copies of their own, also after a restart, and with a stream's folder that was made anew | 3 fleets | nothing |
| a stream whose folder is absent or empty is refused, and runs normally once it is there | 2 fleets | nothing |
| no text causes a panic, be it NULL, empty, short or not ASCII | 49 texts in 7 casts | nothing |
| casts of texts and lists, `to_timestamp`, `lag` and `lead` give what they gave | about 70 | nothing but the intended changes |
| so do casts of structs | about 20 | [a NULL struct fails the run](N-functions-a-cast-reads-the-fields-of-a-null-struct.md), and [a cast by name is refused](N-sql-a-cast-by-name-is-refused-for-its-positions.md); both are new, and open |
| every reader of a text knows the summers after 2099 | about 15 | [some do not](N-functions-some-texts-still-have-no-summer-after-2099.md); open |

**Only read.** A submission is the only caller of the vote on inputs. A worker that trusts a catalog which has just been emptied still knows the members that it had read.

## The tests that were changed

- `test_a_second_store_is_not_believed_while_the_other_machines_are_up` had a run taken while three of five machines were down, so that calls to them would fail.
  It now waits for the refusal, which comes only after such calls. Its demand is the same.
- `test_a_blank_note_counts_for_no_one` has lost the case of a worker without a name, which was expected to fail. Another test demands that such a worker does
  not start. The remaining case is as it was.
