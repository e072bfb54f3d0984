#pragma once

#include <functional>
#include <string_view>

#include "input/input_file.h"

namespace prefixsort {

// A line, without its LF, less what an editor may have added: a byte order mark before it and a CR after it.
std::string_view without_editor_marks(std::string_view line);

// Reads a list of names, such as paths or hosts, as people save it: with LF, CRLF or CR line ends, byte order
// marks and empty lines, and perhaps compressed. Lines count from 1. A file that is not text in ASCII or
// UTF-8, such as UTF-16, throws kBadInput with the cause. Returns false for an object that had no checksum to
// compare.
bool for_each_typed_line(InputFile list,
                         const std::function<void(std::string_view line, uint64_t number)>& take);

}  // namespace prefixsort
