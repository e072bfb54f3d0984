#pragma once

#include <random>

namespace prefixsort {

// A simulation sets this, so that its seed decides what `random_id` gives on its thread.
inline thread_local std::mt19937_64* seeded_ids = nullptr;

}  // namespace prefixsort
