#pragma once

#include "input/roots.h"
#include "protocol/output_roots.pb.h"

// A node's side of client/exporting/output_roots.h.
namespace prefixsort {

pb::RootView run_root_step(const Roots& roots, const pb::RootStep& step);
// Throws unless this node has the target under a root of that identity. Call it before each piece of work,
// since a node may get other mounts at any time.
void check_identity(const Roots& roots, const std::string& target, const pb::OutputRoot& root);

}  // namespace prefixsort
