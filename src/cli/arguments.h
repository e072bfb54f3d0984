#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace prefixsort {

// The words after the program's name, as CLI11's `parse` takes them, spelt so that it cannot give one
// option's words to another. Throws kUsage where a value seems to have been left out.
std::vector<std::string> spell_out(const CLI::App& program, std::span<char*> words);

// For `transform`. Every integer option needs it: CLI11 by itself reads 010 as 8, and wraps -1 around.
CLI::Validator decimal(uint64_t least, uint64_t most = INT64_MAX);

}  // namespace prefixsort
