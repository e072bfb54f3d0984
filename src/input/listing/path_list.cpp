#include "input/listing/path_list.h"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <climits>
#include <utility>

#include "base/disk_call.h"
#include "base/error.h"
#include "base/log.h"
#include "input/file_status.h"
#include "input/typed_list.h"

namespace prefixsort {
namespace {

constexpr size_t kObjectsPerBatch = 4096;

struct stat status_of(const File& file) {
  struct stat status{};
  if (!ask_status(file.descriptor(), "", AT_EMPTY_PATH, status)) refuse_unreadable(file.path());
  return status;
}

InputFile open_list(const std::string& list, const Roots& roots, const GlobVisitor& visit_parent) {
  if (!is_s3_url(list)) {
    File file = roots.open_named(list);
    visit_parent(kPathListMark + list + '/', status_of(file));
    return file;
  }
  InputFile file;
  if (!for_each_named_object({list}, roots, [&](const S3Object& object) {
         file = InputFile(object);
       }).empty())
    fail(Fault::kBadInput, "the list {} does not exist", list);
  return file;
}

}  // namespace

bool for_each_listed(const std::string& list, const Roots& roots, const GlobVisitor& visit_file,
                     const ObjectVisitor& visit_object, const GlobVisitor& visit_parent) {
  const std::string base =
      is_s3_url(list) ? S3Url{S3Url::parse(list).bucket}.text() : list.substr(0, list.rfind('/') + 1);
  std::vector<std::string> urls;
  std::string last_parent;
  bool has_found = false;
  const auto find_objects = [&] {
    const std::string missing =
        for_each_named_object(std::exchange(urls, {}), roots, [&](const S3Object& object) {
          has_found = true;
          visit_object(object);
        });
    if (!missing.empty()) fail(Fault::kBadInput, "{}, which {} lists, does not exist", missing, list);
  };
  const auto take = [&](std::string_view name, uint64_t number) {
    if (name.size() + base.size() >= PATH_MAX || name.find('\0') != std::string_view::npos)
      fail(Fault::kBadInput, "{} is not a list of paths: it has the line {:?}", list, name.substr(0, 100));
    const std::string path = (name.starts_with('/') || is_s3_url(name) ? "" : base) + std::string(name);
    if (is_s3_url(path)) {
      urls.push_back(path);
      if (urls.size() == kObjectsPerBatch) find_objects();
      return;
    }
    // So that "./a" and "a" are one file, as in patterns.
    const std::string tidy = fmt::format("/{}", fmt::join(split_path(path), "/"));
    if (const std::string parent = tidy.substr(0, tidy.rfind('/') + 1);
        parent != std::exchange(last_parent, parent))
      visit_parent_of(tidy, visit_parent);
    struct stat status{};
    try {
      const DiskCall call(Storage::kInput);
      status = status_of(roots.open_named(path));
    } catch (const Error& error) {
      fail(error.fault(), "{}, line {} ({:?}): {}", list, number, name, error.what());
    }
    has_found = true;
    visit_file(tidy, status);
  };
  // Until a file is found, the lines may be keys that are taken down. The read-only token sees a job's error.
  const auto discreetly = [&](const auto& look_up) {
    try {
      look_up();
    } catch (const Error& error) {
      if (has_found) throw;
      log("list_refused", "{}", error.what());
      fail(error.fault(),
           "a line of {} names no readable file under an input root; check that it is a list of paths; "
           "`list_refused` in the nodes' logs has the line and the cause",
           list);
    }
  };
  const bool is_checked =
      for_each_typed_line(open_list(list, roots, visit_parent), [&](std::string_view name, uint64_t number) {
        if (name.find_first_not_of(" \t") != std::string_view::npos) discreetly([&] { take(name, number); });
      });
  discreetly(find_objects);
  return is_checked;
}

}  // namespace prefixsort
