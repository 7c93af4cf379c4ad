# A diverged catalog member counted towards a quorum

**State:** fixed. **Against:** P23, P42. **Found by:** the round's opening check of stalls, as a suspicion beside [R2-H2](R2-H2-one-old-disk-leaves-no-quorum.md).

**How it showed.** With two of five members diverged and a third down, 13 and 19 runs were accepted in 10 s on the word of two members.
Those two were then paused or killed, two of four workers were killed, and one of them wiped. No run was lost and none came back, but in
one of the two trials the catalog took no order again. With three members no run was accepted. The catalog's client, however, acknowledged a
removal that only one member had shown.

**Cause.** A diverged member tells the leader that it has every entry up to its own commit mark, so the leader commits with too few copies.
Clients had a second member confirm an answer, which is a majority only of three, and had nobody confirm a removal.

**Fix.** Every read and write counts only once most members have shown the answer's incarnation in a later linearizable read. A diverged
member shows an earlier one. Its launcher also stops it.

**Test.** `a_client_believes_no_minority_even_of_the_incarnation_that_it_knows` and
`what_is_acknowledged_beside_two_diverged_members_outlives_two_others`, in `crates/catalog/tests/catalog/diverged.rs`. In the four trials
with workers, repeated, no run was accepted beside diverged members, none was lost, and each catalog came back.

**Cost.** With four or more members each call takes another round trip, with a small read at each remaining member. With three only a removal does.
