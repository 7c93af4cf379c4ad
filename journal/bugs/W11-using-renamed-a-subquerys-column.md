# W11: An outer USING renamed a subquery's column

**State:** fixed. **Against:** P5.

**How it showed.** A natural left join with `(SELECT p.id ...) p` became a cross join.

**Cause.** A patch wrapped every `p.id` in a call, in whichever query it stood.

**Fix.** [Names are bound once](../binding-names.md), and the patch is gone.

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
