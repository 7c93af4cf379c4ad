# What a version waits for on a fleet

## The question

On 50 machines a calm `logistic` kept its threads busy for 34 to 38% of its loop, and even the slowest worker was busy for only 56% of it. Totals cannot say why. It may be that

1. one machine stays slow, and then moving its rows is enough;
2. the slowest machine changes from version to version, and then work must move without rows; or
3. the markers' own round is slow, and then neither helps.

One host cannot answer this, as it lacks the machines' hosts and their network. The smallest fleet that can has enough machines for one to be slow at any time, and enough workers for the grid: 16 machines of 8 cores.
