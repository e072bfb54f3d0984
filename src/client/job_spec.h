#pragma once

#include <string>

#include "protocol/names.h"
#include "protocol/records.pb.h"

namespace prefixsort {

// A job as a user asks for it, on the command line or over HTTP.
struct JobRequest {
  std::string table;
  pb::InputKind input_kind = pb::INPUT_UPLOAD;
  std::vector<std::string> inputs;  // datasets' names, or absolute patterns
  std::string part_size;            // by default 256M, or in a merge the table's
  std::string mirror = "after-commit";
  std::string optimize = "bytes";
  std::string patience = "10m";
  std::string priority = "normal";
  // Each of these is empty unless it is given.
  std::string nodes;
  std::string max_shrink;
  std::string if_version;
  std::string keep;
  std::string request_id;
  bool allow_empty = false;
  bool discard_appended = false;
  bool keep_removed = false;
  bool undo_removals = false;
  bool merge = false;
  bool from_scratch = false;
  bool unique = false;
  bool skip_cdx_header = false;

  pb::JobSpec to_spec() const;  // throws kUsage, naming the option
};

// Throws kUsage unless they may be sent to every node.
void check_patterns(const std::vector<std::string>& patterns, bool local);
int64_t parse_patience_ms(const std::string& text);
std::string mirror_mode_name(pb::MirrorMode mode);
std::string absolute_pattern(const std::string& pattern);
// The same for a folder, and for a list of paths, whose names are no patterns.
std::string absolute_place(const std::string& place);
std::string absolute_list(const std::string& list);

}  // namespace prefixsort
