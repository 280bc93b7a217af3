"""A library that stands between saltpan's and MPI, and aborts if MPI is given a view.

On one machine, MPI often gets away with a view whose pages happen to be in memory. The spy makes
every such call fail. It is generated from the MPI library's own header, so it also finds a call
that saltpan's list has missed.
"""

import re
import subprocess

# These take a `void *` that is no message, or that only the calling thread touches.
HARMLESS = re.compile(
    r"MPIX?_(T_.*|Abi_.*|.*_attr|Attr_.*|.*[kK]eyval.*|.*_x|Grequest.*|Async_.*|Register_datarep"
    r"|Info_set_hex|(Get_a|A)ddress|(Un)?[pP]ack(_external)?|Reduce_local|Alloc_mem|Free_mem"
    r"|Win_allocate(_shared)?|Win_shared_query)(_c)?"
)
# A window is the view itself, pinned. The end of a split collective does not use its buffer.
GIVEN_VIEWS = re.compile(r"MPI_(Win_.*|File_.*_end)")

_PROLOGUE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
const char *spy_start, *spy_end;
static void check(const char *call, const void *buffer) {
    if (spy_start <= (const char *)buffer && (const char *)buffer < spy_end)
        fprintf(stderr, "spy: %s was given a view\\n", call), abort();
}
"""


def calls_with_buffers(library):
    """The parameters of each call in the library's header that takes a buffer, by its name."""
    source = "#include <mpi.h>\n#ifdef OPEN_MPI\n#include <mpi-ext.h>\n#endif"
    command = [library.cc, "-E", "-P", "-xc", "/dev/stdin"]
    header = subprocess.check_output(command, input=source, text=True)
    return {
        name: [" ".join(parameter.split()) for parameter in parameters.split(",")]
        for name, parameters in re.findall(r"\bint\s+(MPIX?_\w+)\s*\(([^()]*)\)", header)
        if re.search(r"void ?\*", parameters) and not HARMLESS.fullmatch(name)
    }


def build(library, path):
    """The program sets `spy_start` and `spy_end` to the view's addresses."""
    source = _PROLOGUE
    for name, parameters in calls_with_buffers(library).items():
        if not GIVEN_VIEWS.fullmatch(name):
            names = [re.findall(r"\w+", parameter)[-1] for parameter in parameters]
            buffers = [
                each for each, whole in zip(names, parameters, strict=True) if "void" in whole
            ]
            source += f"""
                int {name}({", ".join(parameters)}) {{
                    {"".join(f"check(__func__, {buffer});" for buffer in buffers)}
                    static __typeof__({name}) *next;
                    if (!next) next = dlsym(RTLD_NEXT, __func__);
                    return next({", ".join(names)});
                }}"""
    command = [
        library.cc,
        "-shared",
        "-fPIC",
        "-xc",
        "/dev/stdin",
        "-Wl,--no-as-needed",
        "-o",
        path,
    ]
    subprocess.run(command, input=source, text=True, check=True)
    return path
