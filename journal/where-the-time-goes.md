# Where the time goes

## The question for a fleet

No night has run with the rotating shapes and the sweep of every node. On separate machines, which resource limits each phase between the last transaction and the verdict, and which machines finish last? One machine cannot show this, because its loopback has no bandwidth limit and all roles share its cores.

## The question for 100 small machines

A million transactions a second on 500 one-core machines needs five cells of 300 nodes, 20,000 workers and 200,000 a second each. No run has packed a machine that densely. Which role saturates first in one such cell?
