// ips4o includes omp.h even for its sequential sort, which calls none of these. Debian can install only one
// version of the real header, so asking for Clang 19's would remove the machine's own.
#pragma once

int omp_get_max_threads();
int omp_get_num_threads();
int omp_get_thread_num();
