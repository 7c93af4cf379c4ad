# A short manual

README.md and docs/ had 50,100 words by `wc -w`, and read as lists of exceptions. The aim was 25,000, with no fact lost.

| what | words before | where it is |
| --- | --- | --- |
| the evidence for each promise | 6,200 | [promises](promises.md) |
| past runs, ranges and single workflows | 6,200 | [measurements](measurements.md); 900 words of current figures stay |
| the map of the code, its glossary and invariants | 6,100 | [crates/README.md](../crates/README.md); an overview of 600 words stays |
| the arguments and tests for the guarantees | 3,000 | [why-the-promises-hold](why-the-promises-hold.md); 900 words with one fault model stay |
| all the rest | 28,600 | rewritten in 16,200 |

So about three fifths of the cut is text that moved to other readers, and two fifths is rewriting. A first draft had 15,500 words, with SQL's corner cases beside the code. Those are a user's
specification, so they came back, on a page of their own that a newcomer can skip.

## Codes for reasons

Programs had to match a reason's words. An enum in the run's record would be the textbook answer. But reasons are composed in a dozen crates, come back from the catalog as errors' texts, and are
joined to each other, and stored records have only the text. So a table of wordings would have been needed for those anyway.

That table is now the only mechanism: the code is looked up when a status is written as JSON, and `baton reasons` prints the manual's page from it. A test fails if a listed wording is no longer in the
source. The price is that a new reason has the code `other` until someone lists it.

## The tutorial's data

We wanted real rows with labels, from a package that CI can install. The public sets of labelled insurance fraud that we know are in no such package, so the tutorial uses Lending Club's loans, whose label is a
default and not a fraud. A test runs the page's own blocks, and compares their output with what the page shows.

## The demo

It said that the thresholds settle. Their mean was 356, 351, 347 and 343 at versions 70 to 100, because `calibrate`'s weights keep falling too. That workflow is the benchmark, so the sentence changed, and not the workflow.
