#include "client/job_spec.h"

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

#include "base/duration.h"
#include "base/error.h"
#include "base/size.h"

namespace prefixsort {
namespace {

constexpr std::array<std::string_view, 3> kMirrorModeNames = {"after-commit", "before-commit", "never"};

template <typename Parse>
auto parse_positive(std::string_view option, const std::string& text, Parse parse) {
  try {
    const auto value = parse(text);
    if (value == 0) fail(Fault::kUsage, "it must be more than 0");
    return value;
  } catch (const Error& error) {
    fail(Fault::kUsage, "{}: {}", option, error.what());
  }
}

pb::MirrorMode parse_mirror_mode(const std::string& name) {
  const auto* found = std::ranges::find(kMirrorModeNames, name);
  if (found == kMirrorModeNames.end()) {
    fail(Fault::kUsage, "--mirror: '{}' is not one of after-commit, before-commit and never", name);
  }
  return static_cast<pb::MirrorMode>(found - kMirrorModeNames.begin());
}

}  // namespace

pb::JobSpec JobRequest::to_spec() const {
  check_name("table", table);
  if (input_kind == pb::INPUT_DATASET) check_name("dataset", input);
  if ((input_kind == pb::INPUT_SHARED || input_kind == pb::INPUT_LOCAL) && !input.starts_with('/')) {
    fail(Fault::kUsage, "the pattern '{}' must be an absolute path", input);
  }
  // It is sent to every node, within the bound on sorting bytes.
  if (input.size() > PATH_MAX)
    fail(Fault::kUsage, "the pattern is longer than {} bytes; shorten it", PATH_MAX);
  if (optimize != "bytes" && optimize != "cpu") {
    fail(Fault::kUsage, "--optimize: '{}' is neither bytes nor cpu", optimize);
  }
  pb::JobSpec spec;
  spec.set_table(table);
  spec.set_input_kind(input_kind);
  spec.set_input(input);
  spec.mutable_layout()->set_part_bytes(parse_positive("--part-size", part_size, parse_size));
  spec.mutable_layout()->set_unique(unique);
  spec.set_mirror(parse_mirror_mode(mirror));
  spec.set_skip_cdx_header(skip_cdx_header);
  spec.set_optimize_cpu(optimize == "cpu");
  spec.set_patience_ms(parse_positive("--patience", patience, parse_duration_ms));
  return spec;
}

std::string mirror_mode_name(pb::MirrorMode mode) { return std::string(kMirrorModeNames.at(mode)); }

std::string absolute_pattern(const std::string& pattern) {
  if (pattern.empty()) fail(Fault::kUsage, "the pattern is empty; name some files, such as 'data/*.gz'");
  return std::filesystem::absolute(pattern).string();
}

}  // namespace prefixsort
