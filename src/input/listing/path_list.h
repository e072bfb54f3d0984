#pragma once

#include "input/listing/glob.h"
#include "input/listing/object_glob.h"

namespace prefixsort {

// Among a job's patterns, this and a path or URL stand for the files that are listed there.
constexpr char kPathListMark = '@';

// Visits what a file or object lists, one literal name a line. Relative names start at the list's folder, or
// at its bucket. A name that is missing or outside the roots throws kBadInput. `visit_parent` gets the
// folders of the files. It also gets a list that is a file, as if that were a folder named by the mark and
// its path. Returns what `for_each_typed_line` does.
bool for_each_listed(const std::string& list, const Roots& roots, const GlobVisitor& visit_file,
                     const ObjectVisitor& visit_object, const GlobVisitor& visit_parent);

}  // namespace prefixsort
