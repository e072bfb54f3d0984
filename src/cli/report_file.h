#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "base/file.h"

namespace prefixsort {

// Empties an earlier job's report that `--report` names among the words after the program's name. It
// must not pass for this one's, even if the words are refused or this client is killed.
void clear_report(const CLI::App& program, std::span<char*> words);

// Throws if a report cannot be written there, or would land in a file that serves another purpose.
void check_report(const Path& report, std::span<const Path> inputs);

// Takes the place of an earlier report. Anything else is added to, and never emptied.
void put_report(const Path& report, std::string_view text);

}  // namespace prefixsort
