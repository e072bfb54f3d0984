#pragma once

#include <sys/stat.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "input/roots.h"

namespace prefixsort {

using GlobSteps = std::span<const std::string>;  // what is left of a pattern, split at slashes

constexpr std::string_view kWildcards = "*?[\\";
inline bool has_wildcard(std::string_view text) {
  return text.find_first_of(kWildcards) != std::string_view::npos;
}
// A leading wildcard matches neither a dot nor what Hadoop and Spark leave, such as _SUCCESS and _temporary.
bool step_matches(const std::string& step, const char* name);
// Whether the steps match a relative path or key or, if that ends in a slash, may match something in it.
bool path_matches(GlobSteps steps, std::string_view path);
// A pattern that matches only this path, in which no name of a node is put either.
std::string escape_pattern(std::string_view path);
// Leaves out steps that lead nowhere.
std::vector<std::string> split_path(const Path& path);
// Joins repeats of `**`, and never ends with it.
std::vector<std::string> tidy_pattern(std::vector<std::string> steps);

using GlobVisitor = std::function<void(const std::string& path, const struct stat& status)>;

inline void visit_nothing(const std::string& /*path*/, const struct stat& /*status*/) {}

// Visits the folder around a file that is about to be looked up by its name, if there is such a folder.
void visit_parent_of(const std::string& path, const GlobVisitor& visit);

// Visits the regular files that an absolute shell pattern matches, in no order and perhaps repeatedly.
// `**` spans any number of folders. Unlike glob(3), this holds no list of names and stays in the roots.
// `visit_folder` gets each folder just before it is read, with a slash at the end of its path. `visit_parent`
// gets each one in which only a name is looked up.
void for_each_match(const std::string& pattern, const Roots& roots, const GlobVisitor& visit,
                    const GlobVisitor& visit_folder = visit_nothing,
                    const GlobVisitor& visit_parent = visit_nothing);

}  // namespace prefixsort
