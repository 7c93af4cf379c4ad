# H14: One full disk kept two healthy machines from running anything

**State:** fixed. **Against:** P43, P46.

**How it showed.** Two of three machines were replaced, and the third disk was full. The two never became witnesses, and `baton
forget` was refused for the third. The seeds 400594 and 418441 had shown it, and had since come to pass by chance (T5).

**Cause.** A witness had to write a newcomer's whole entry, even if its disk had that name already.

**Fix.** A witness vouches for a name that is on its disk, without a write. Under new names the evidence really is too little,
as that disk could later recover the catalog without them. The new workers then say for whom they wait, and `forget` accepts a
worker that cannot write.

**Test.** The story `full_witness`, with the old names and with new ones.

**Cost.** None known.
