#pragma once

#include <string_view>

#include "base/file.h"

namespace prefixsort {

// A name such as /dev/stdout or /dev/fd/3 stands for a descriptor that the caller has set up, maybe at the
// end of a log. Opening it anew would start at the log's first byte. So output goes through the descriptor.
//
// Returns a copy of that descriptor. It is not open if the path names none that can be written, or one that
// was opened as by `3<>FILE` and stands before that file's end.
File open_stream(const Path& path);

// Writes where the descriptor stands, and waits if it is not ready.
void write_stream(const File& file, std::string_view bytes);

// Stops at a link in /proc, such as /dev/stdout leads to: that names an open file, not a place.
Path follow_links(Path path);

// Throws kDisk, with the cause that errno has.
[[noreturn]] void fail_to_write(const Path& path);

}  // namespace prefixsort
