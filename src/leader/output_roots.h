#pragma once

#include "leader/records.h"

// The catalogue's side of client/exporting/output_roots.h.
namespace prefixsort {

pb::OutputRootList list_output_roots(const Records& records);
// Lists them afterwards, whether or not the request came in time.
pb::OutputRootList record_output_root(Records& records, const pb::RecordOutputRoot& request,
                                      uint64_t unix_ms);
// Records it if it has a number, unless a later one of its series came first. Returns the place's, or none if
// its root has been set anew since.
pb::LastBackup serve_last_backup(Records& records, const pb::LastBackup& request);

}  // namespace prefixsort
