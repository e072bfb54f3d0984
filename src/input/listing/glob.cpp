#include "input/listing/glob.h"

#include <dirent.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <clocale>
#include <memory>

#include "base/disk_call.h"
#include "base/error.h"
#include "input/file_status.h"

namespace prefixsort {
namespace {

bool is_absent(int number) { return number == ENOENT || number == ENOTDIR; }

// What Hadoop's and Spark's committers leave beside their output. Those tools skip every name that starts
// with an underscore, but other people's keys may lie in such a file.
bool is_bookkeeping(std::string_view name) {
  constexpr std::array kNames = {"_SUCCESS", "_temporary", "_spark_metadata", "__magic"};
  constexpr std::array kStarts = {"_started_", "_committed_", "__magic_job-"};
  return std::ranges::count(kNames, name) > 0 ||
         std::ranges::any_of(kStarts, [&](const char* start) { return name.starts_with(start); });
}

// By characters, whatever the node's locale. A name that is not UTF-8 is matched by bytes.
bool matches_wildcards(const std::string& step, const char* name) {
  static auto* const utf8 = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const auto is_ascii = [](char byte) { return static_cast<uint8_t>(byte) < 0x80; };
  if (!std::ranges::all_of(std::string_view(name), is_ascii)) {
    auto* const own = ::uselocale(utf8);
    const int outcome = ::fnmatch(step.c_str(), name, FNM_PERIOD);
    ::uselocale(own);
    if (outcome == 0 || outcome == FNM_NOMATCH) return outcome == 0;
  }
  return ::fnmatch(step.c_str(), name, FNM_PERIOD) == 0;
}

class Walker {
 public:
  Walker(const Roots& roots, const GlobVisitor& visit, const GlobVisitor& visit_folder,
         const GlobVisitor& visit_parent)
      : roots_(roots), visit_(visit), visit_folder_(visit_folder), visit_parent_(visit_parent) {}

  void walk(std::string path, GlobSteps steps) {
    for (; !steps.empty() && !has_wildcard(steps[0]); steps = steps.subspan(1)) {
      path += "/" + steps[0];
      // Below a wildcard, what has this name can be moved to another folder that matches.
      if (has_passed_wildcard_) visit_parent_of(path, visit_folder_);
    }
    if (steps.empty()) {
      if (!has_passed_wildcard_) visit_parent_of(path, visit_parent_);
      return visit_file(path, AT_FDCWD, path.c_str(), false);
    }
    has_passed_wildcard_ = true;
    if (steps[0] == "**") walk(path, steps.subspan(1));
    walk_folder(path, steps);
  }

 private:
  void walk_folder(const std::string& folder, GlobSteps steps) {
    const std::string base = folder + "/";
    const DiskCall call(Storage::kInput);
    if (::access(base.c_str(), F_OK) != 0 && is_absent(errno)) return;
    const Roots::Place place = roots_.place_of(base);
    if (place == Roots::Place::kOutside) roots_.refuse(base);
    const std::unique_ptr<DIR, int (*)(DIR*)> entries(::opendir(base.c_str()), ::closedir);
    if (!entries && is_absent(errno)) return;
    struct stat status{};
    if (!entries || !ask_status(::dirfd(entries.get()), "", AT_EMPTY_PATH, status)) refuse_unreadable(base);
    visit_folder_(base, status);
    std::string path = base;
    while (const dirent* entry = next_entry(entries.get(), base)) {
      const std::string_view name = entry->d_name;
      if (name == "." || name == ".." || !step_matches(steps[0], entry->d_name)) continue;
      path.replace(base.size(), std::string::npos, name);
      if (steps[0] == "**") {
        if (is_real_folder(*entry, path)) walk(path, steps);
      } else if (steps.size() > 1) {
        walk(path, steps.subspan(1));
      } else {
        visit_file(path, ::dirfd(entries.get()), entry->d_name, place == Roots::Place::kInside);
      }
    }
  }

  static const dirent* next_entry(DIR* entries, const std::string& folder) {
    const DiskCall call(Storage::kInput);
    errno = 0;
    const dirent* entry = ::readdir(entries);
    if (entry == nullptr && errno != 0) refuse_unreadable(folder);
    return entry;
  }

  // As in the shell, `**` does not follow links, which could form a loop.
  static bool is_real_folder(const dirent& entry, const std::string& path) {
    if (entry.d_type != DT_UNKNOWN) return entry.d_type == DT_DIR;
    return std::filesystem::is_directory(std::filesystem::symlink_status(path));
  }

  // Looking a name up in its open folder takes half as long as following the whole path.
  void visit_file(const std::string& path, int folder, const char* name, bool folder_is_inside) const {
    const DiskCall call(Storage::kInput);
    struct stat status{};
    if (!ask_status(folder, name, AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT, status)) {
      if (is_absent(errno)) return;
      refuse_unreadable(path);
    }
    if (!S_ISREG(status.st_mode) || !folder_is_inside) {
      if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) return;
      if (!ask_status(roots_.open(path).descriptor(), "", AT_EMPTY_PATH, status)) refuse_unreadable(path);
    }
    visit_(path, status);
  }

  const Roots& roots_;
  const GlobVisitor& visit_;
  const GlobVisitor& visit_folder_;
  const GlobVisitor& visit_parent_;
  bool has_passed_wildcard_ = false;
};

// Judges the part before any wildcard first, so that the answer does not depend on what exists outside.
void check_stem(const std::string& pattern, GlobSteps steps, const Roots& roots) {
  const DiskCall call(Storage::kInput);
  Path stem = "/";
  for (; !steps.empty() && !has_wildcard(steps[0]); steps = steps.subspan(1)) stem /= steps[0];
  const Roots::Place place = roots.place_of(stem);
  if (place == Roots::Place::kOutside || (place == Roots::Place::kAbove && steps.empty()))
    roots.refuse(pattern);
  if (steps.empty() && std::filesystem::is_directory(stem))
    fail(Fault::kBadInput, "{} is a folder; to read its files, give the pattern '{}'", pattern,
         (stem / "*").string());
}

}  // namespace

// A name also matches itself, so that a folder called "crawl [2]" needs no escapes.
bool step_matches(const std::string& step, const char* name) {
  if (name[0] == '_' && !step.starts_with('_') && is_bookkeeping(name)) return false;
  if (step == "*") return name[0] != '.';
  return step == name || matches_wildcards(step, name);
}

bool path_matches(GlobSteps steps, std::string_view path) {
  const size_t slash = path.find('/');
  const bool matches = step_matches(steps[0], std::string(path.substr(0, slash)).c_str());
  if (steps[0] == "**" && path_matches(steps.subspan(1), path)) return true;
  if (slash == std::string_view::npos) return matches && steps.size() == 1;
  return matches && steps.size() > 1 &&
         (slash + 1 == path.size() ||
          path_matches(steps.subspan(steps[0] == "**" ? 0 : 1), path.substr(slash + 1)));
}

std::string escape_pattern(std::string_view path) {
  std::string pattern;
  for (const char byte : path) {
    if (has_wildcard({&byte, 1}) || (byte == '}' && pattern.ends_with("{node"))) pattern += '\\';
    pattern += byte;
  }
  return pattern;
}

std::vector<std::string> split_path(const Path& path) {
  std::vector<std::string> steps;
  for (const Path& step : path.relative_path()) {
    if (!step.empty() && step != ".") steps.push_back(step.string());
  }
  return steps;
}

std::vector<std::string> tidy_pattern(std::vector<std::string> steps) {
  const auto repeats =
      std::ranges::unique(steps, [](const auto& a, const auto& b) { return a == "**" && b == "**"; });
  steps.erase(repeats.begin(), repeats.end());
  if (!steps.empty() && steps.back() == "**") steps.emplace_back("*");
  return steps;
}

void visit_parent_of(const std::string& path, const GlobVisitor& visit) {
  const std::string parent = path.substr(0, path.rfind('/') + 1);
  if (struct stat status{}; ask_status(AT_FDCWD, parent.c_str(), 0, status)) visit(parent, status);
}

void for_each_match(const std::string& pattern, const Roots& roots, const GlobVisitor& visit,
                    const GlobVisitor& visit_folder, const GlobVisitor& visit_parent) {
  if (pattern.size() > PATH_MAX)
    fail(Fault::kBadInput, "the pattern '{:.200}' is longer than {} bytes", pattern, PATH_MAX);
  if (!pattern.starts_with('/') || pattern.find('\0') != std::string::npos)
    fail(Fault::kBadInput, "the pattern '{:.200}' is not an absolute path", pattern);
  const std::vector<std::string> steps = tidy_pattern(split_path(pattern));
  check_stem(pattern, steps, roots);
  Walker(roots, visit, visit_folder, visit_parent).walk("", steps);
}

}  // namespace prefixsort
