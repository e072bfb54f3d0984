#include "client/job_spec.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <filesystem>

#include "base/duration.h"
#include "base/error.h"
#include "base/size.h"
#include "input/listing/path_list.h"
#include "job/versions.h"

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

template <typename Number>
Number parse_number(std::string_view option, std::string_view text, Number least, Number most) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || !(number >= least && number <= most))
    fail(Fault::kUsage, "{}: '{}' is not a number from {} to {}", option, text, least, most);
  return number;
}

int parse_priority(const std::string& name) {
  constexpr std::array<std::string_view, 3> kNames = {"low", "normal", "high"};
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end()) fail(Fault::kUsage, "--priority: '{}' is not one of high, normal and low", name);
  return static_cast<int>(found - kNames.begin()) - 1;
}

void set_guards(const JobRequest& request, pb::JobSpec& spec) {
  constexpr uint32_t kMostKept = 1000;
  spec.set_allow_empty(request.allow_empty);
  spec.set_discard_appended(request.discard_appended);
  spec.set_keep_removed(request.keep_removed);
  spec.set_undo_removals(request.undo_removals);
  if (request.keep_removed && request.undo_removals)
    fail(Fault::kUsage, "give either --keep-removed or --undo-removals");
  if (request.merge && (request.keep_removed || request.undo_removals))
    fail(Fault::kUsage, "--keep-removed and --undo-removals go only with submit");
  if (std::string_view percent = request.max_shrink; !percent.empty()) {
    if (percent.ends_with('%')) percent.remove_suffix(1);
    spec.set_max_shrink_percent(parse_number("--max-shrink", percent, 0.0, 100.0));
  }
  if (!request.if_version.empty())
    spec.set_if_version(parse_number<uint64_t>("--if-version", request.if_version, 0, INT64_MAX));
  if (!request.keep.empty()) spec.set_keep(parse_number("--keep", request.keep, 1U, kMostKept));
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
  if (input_kind == pb::INPUT_DATASET) {
    constexpr size_t kMostDatasets = 100;  // each is named to every node
    if (inputs.empty() || inputs.size() > kMostDatasets)
      fail(Fault::kUsage, "--dataset: give from 1 to {} datasets; `merge` can add more", kMostDatasets);
    for (const std::string& name : inputs) check_name("dataset", name);
  } else if (input_kind != pb::INPUT_UPLOAD) {
    check_patterns(inputs, input_kind == pb::INPUT_LOCAL);
  }
  if (!nodes.empty() && input_kind != pb::INPUT_LOCAL) fail(Fault::kUsage, "--nodes goes only with --local");
  constexpr size_t kMaxRequestIdBytes = 200;
  if (request_id.size() > kMaxRequestIdBytes)
    fail(Fault::kUsage, "--request-id is longer than {} bytes; shorten it", kMaxRequestIdBytes);
  if (optimize != "bytes" && optimize != "cpu") {
    fail(Fault::kUsage, "--optimize: '{}' is neither bytes nor cpu", optimize);
  }
  pb::JobSpec spec;
  spec.set_table(table);
  spec.set_input_kind(input_kind);
  for (const std::string& input : inputs)
    *(spec.input().empty() ? spec.mutable_input() : spec.add_more_inputs()) = input;
  spec.set_nodes(nodes);
  spec.set_merge(merge);
  spec.set_from_scratch(from_scratch);
  spec.set_request_id(request_id);
  spec.set_priority(parse_priority(priority));
  set_guards(*this, spec);
  if (merge && from_scratch) fail(Fault::kUsage, "--from-scratch goes only with submit");
  if (!merge || !part_size.empty())
    spec.mutable_layout()->set_part_bytes(
        part_size.empty() ? kDefaultPartBytes : parse_positive("--part-size", part_size, parse_size));
  spec.mutable_layout()->set_unique(unique);
  spec.set_mirror(parse_mirror_mode(mirror));
  spec.set_skip_cdx_header(skip_cdx_header);
  spec.set_optimize_cpu(optimize == "cpu");
  spec.set_patience_ms(parse_patience_ms(patience));
  return spec;
}

int64_t parse_patience_ms(const std::string& text) {
  return parse_positive("--patience", text, parse_duration_ms);
}

void check_patterns(const std::vector<std::string>& patterns, bool local) {
  size_t bytes = 0;
  for (const std::string& pattern : patterns) {
    const std::string place = pattern.substr(pattern.starts_with(kPathListMark) ? 1 : 0);
    if (!place.starts_with('/') && !is_s3_url(place))
      fail(Fault::kUsage, "the pattern '{}' must be an absolute path, or start with s3://", pattern);
    if (local && is_s3_url(place) && place.find("{node}") == std::string::npos)
      fail(Fault::kUsage, "--local would have every node read all of {}; use `submit --shared`", place);
    bytes += pattern.size();
  }
  // They are sent to every node, within the bound on sorting bytes.
  if (bytes > PATH_MAX)
    fail(Fault::kUsage, "the patterns are longer than {} bytes in all; shorten them, or use --shared-list",
         PATH_MAX);
}

std::string mirror_mode_name(pb::MirrorMode mode) { return std::string(kMirrorModeNames.at(mode)); }

std::string absolute_list(const std::string& list) {
  if (list.empty()) fail(Fault::kUsage, "the list's name is empty");
  return kPathListMark + (is_s3_url(list) ? list : std::filesystem::absolute(list).string());
}

std::string absolute_place(const std::string& place) {
  if (place.empty() || (!is_s3_url(place) && place.find("://") != std::string::npos))
    fail(Fault::kUsage, "'{}' is neither a folder nor s3://BUCKET/FOLDER", place);
  return is_s3_url(place) ? place : std::filesystem::absolute(place).string();
}

std::string absolute_pattern(const std::string& pattern) {
  if (pattern.empty()) fail(Fault::kUsage, "the pattern is empty; name some files, such as 'data/*.gz'");
  if (is_s3_url(pattern) || pattern.starts_with('/')) return pattern;
  return Path(escape_pattern(std::filesystem::current_path().native())) / pattern;
}

}  // namespace prefixsort
