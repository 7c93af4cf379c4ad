# `why --not` mixed up the sides of a self-join

**State:** fixed.

**Found by.** The second independent check of SQL, models and forks.

**How it showed.** It blamed the input for a pair that a step had dropped, and showed the cutoff of the wrong side's region.

**Cause.** The sides were told apart by their node, which both share. And where a join proved no link with the state, any link from further down was shown, though the row had met other state rows since.

**Fix.** A key's route goes by the positions of inputs. Links are carried up along it, end at a join whose other side reads that state, and must hold in every branch that the row can take.

**Test.** `tests/test_why_not.py`.

**Cost.** Where the row's own columns do not say which state rows it met, all are shown.
