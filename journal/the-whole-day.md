# The whole day on 400 workers

## The question

[The last day](where-the-time-goes.md#the-day-on-that-fleet) was cut short, and came before the changes to standbys, admission and placement. Do its runs over all claims end now, and where do its slowest runs spend their time?
One host cannot say: there the kernel shares out the processor, the network is memory, and a run over all claims lasts seconds where a machine dies every minute. The target names 50 machines, so the day is played on 50, before and after the mends that it leads to.
