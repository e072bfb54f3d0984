#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace prefixsort {

// Empties an earlier job's report that `--report` names among the words after the program's name. It
// must not pass for this one's, even if the words are refused or this client is killed.
void clear_report(const CLI::App& program, std::span<char*> words);

}  // namespace prefixsort
