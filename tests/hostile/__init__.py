"""A seeded fuzzer of valid but costly calls from a hostile user, on a pool of real stand-ins.

`python -m tests.hostile --help` lists the options, and README.md here says what is checked.

    plan               which attacks run when and where, drawn from the seed
    attacks, attacker  attacks through the Python interface; crates/saltpan-hostile has the others
    victim             a second user's programs, which must not notice
    control            a probe that uses no pool, and so shows when the machine itself stalls
    watch              the nodes' lives and memory, and whether status and listings work
    traces             checks that refused calls changed nothing
    child, record      how these programs start and report, and the record of a run
    run                all of it together
"""
