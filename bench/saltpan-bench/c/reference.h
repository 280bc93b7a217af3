#ifndef CAMPAIGN_REFERENCE_H
#define CAMPAIGN_REFERENCE_H

#include "kernels.h"
#include "team.h"

/* Everything that the answers depend on. */
typedef struct {
    ocean ocean;
    int32_t stencil_sweeps, cluster_sweeps;
} problem;

/* One rank's part of the whole campaign on malloc'd memory. Prints the reference answers. */
void reference(team *t, const problem *p);

#endif
