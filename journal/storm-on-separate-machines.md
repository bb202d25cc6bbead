# The storm and hot items on separate machines

## The question

`join-storm` reached 47% on 1,000 sites at 0.7.0, before the benchmark printed where the time goes. One host cannot give hundreds of sites a core each. Which of daemons, kernel,
tokens and missing frames takes the other half? About 500 one-core sites should show it. The same machines give the first figures of `hot-items` at 300 writers since 0.1.0.
