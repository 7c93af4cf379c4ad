# Look-ups and sums that no cache holds

## The problem

On 400 workers with 10 billion claims, an iteration of `rings` took 2.1 to 2.4 s. A worker has 18 million links, 2.5 million policies, 5.8 million partial groups, and a table of 10 million providers.
The median one was busy for 5.3 s in the first version, 1.6 s in the second and 1.0 s in each later one. In a profile of one machine, one gather and one scatter were 21 of the 29 points that Baton's own code took on the compute threads.
