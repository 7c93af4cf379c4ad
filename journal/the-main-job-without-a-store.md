# The main job without a store

## The questions

One host has neither 400 workers' peers nor their network. So these take a fleet, with synthetic claims, as the store is not in question:

1. **Before choosing what to change:** a third of the load is the kernel's time. How much of that is fresh pages, and how much sockets? Where do the loops spend theirs? This takes profiles on 50 machines of 8 cores, for a few minutes.
2. **After the first changes:** do they hold on a real network, and does a day with the new rules of the queue end? That takes half as many machines.
3. **At the end:** what is each job's share of 3edf4c75's time at full size, in turns on one fleet, and how does the day go?
