#pragma once

#include <string>

#include "protocol/names.h"
#include "protocol/records.pb.h"

namespace prefixsort {

// A job as a user asks for it, on the command line or over HTTP.
struct JobRequest {
  std::string table;
  pb::InputKind input_kind = pb::INPUT_UPLOAD;
  std::string input;  // the dataset's name, or an absolute pattern
  std::string part_size = "256M";
  std::string mirror = "after-commit";
  std::string optimize = "bytes";
  std::string patience = "10m";
  bool unique = false;
  bool skip_cdx_header = false;

  pb::JobSpec to_spec() const;  // throws kUsage, naming the option
};

std::string mirror_mode_name(pb::MirrorMode mode);
std::string absolute_pattern(const std::string& pattern);

}  // namespace prefixsort
