# Rehearsing release 0.4

An independent tester (a model), who wrote none of the code, followed the manual as an operator.
