# Where the time goes

## The question for a fleet

No night has run with the rotating shapes and the sweep of every node. On separate machines, which resource limits each phase between the last transaction and the verdict, and which machines finish last? One machine cannot show this, because its loopback has no bandwidth limit and all roles share its cores.
