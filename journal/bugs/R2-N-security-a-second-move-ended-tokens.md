# A second move of the catalog ended the tokens since the first

**State:** fixed.

**Found by:** the first independent check of the guards.

**How it showed.** A copy of a copy refused them as made for another cluster.

**Cause.** Since the fix for S9 a token names the copy that it was made for, and only that very site took it.

**Fix.** A site notes its ancestors, and takes their tokens too.

**Test.** `tests/test_cluster_rights.py::test_a_copy_takes_the_tokens_of_its_ancestors_unless_it_could_not_revoke_them`.

**Cost.** One more field in the catalog's note of the site. Moves under ab9d6347 are not in it.
