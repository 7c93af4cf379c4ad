# L11: An old catalog and one old disk undid acknowledged orders

**State:** fixed. **Against:** P22, P26, P38, P49, P51, P52.

**How it showed.** Two machines had a cancel and a submission. The catalog and one of them came back from a backup, and the
other was late. The cancelled run went on, and the submitted one did not exist. The same history undid a delete and a
revocation. When the late machine came, the cancel could stay lost.

**Cause.** A recovery heard all machines but one, and took any disk that was not empty for a current one. Records of different
terms were then ordered by their terms alone.

**Fix.** A machine may be absent only if all the others have been running since they last read the catalog: see [the
rule](../evidence-for-the-catalog.md), which also has the one case that it leaves. An order that turns up late is carried out on
the newer record.

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_witness_with_an_old_disk_does_not_outvote_a_sound_one`; the stories
`old_witness`, `shifting_witnesses` and `forgotten_witness`.

**Cost.** After a power cut, one machine that does not come back now holds up all runs until it is forgotten. Each
acknowledgement takes one more read of the catalog. The witnesses' files and the messages between workers have changed.
