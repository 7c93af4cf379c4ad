# A day on a fleet

## The questions

One host cannot answer these, because its workers share a few cores, one page cache and a loopback device. They were written down before any machine was borrowed.

1. Do the day's scripts work across machines, with a store that is spread over them? Six machines of 8 cores answer that, and have enough workers for the grid.
2. What have narrow ways, mirrors and manifests done to a run over 10 billion claims on 400 workers, against fc3fce1? Where does the rest of its time go?
3. Does each size's slowest 1% stay within three times its time alone, when the network and the store are shared too?
4. Does a catalog on 4 cores survive the start of 400 and of 1,000 workers, and a real loss of power?

The last three are about 400 workers with a core each, so they need 50 such machines.
