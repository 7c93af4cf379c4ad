# Where the time goes

## The question

The main job at full size is `calibrate` over 10 billion claims in a Delta table in S3, on 400 workers. How far is it from what that hardware could do, and which phase, and which machines, make up the difference?
One host has neither the rows nor the network, and 16 machines with synthetic claims had no store. So this takes 50 machines of 8 cores, after a trial of the scripts on four.
The same fleet is then pushed: restarts beside a giant, a loop that shuffles, and the whole bad day.
