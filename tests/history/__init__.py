"""Records what clients send and get back while nodes fail, and checks it against the promises.

Written from the documents alone: it uses only the public Python interface and the `saltpan`
command. `python -m tests.history --help` lists the commands, and tests/README.md explains them.

    layout, stamps     the arrays, and bytes that say who wrote them
    workload, client   what to do next, and doing it
    walks              views taken down their columns, by several threads
    shelf              a client of the catalog: names, attributes and snapshots
    crossing, large    other loads, replayed by version: crossing writes; large maps and jobs
    ledger, neighbour  their clients that shorten, restore and rename a dataset, and a hostile one
    record, recorder   the record's format, and one machine's clients
    audit              the last look: every byte, and every open question
    cluster, network   nodes on this machine, each with a network, a clock and a disk to spoil
    faults, episodes   single faults, and how they are aimed and combined
    checks/            the promises, as functions of a record
    run                all of it together
"""
