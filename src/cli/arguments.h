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

CLI::Option* add_number(CLI::App& command, const char* name, auto& value, const CLI::Validator& range,
                        const char* description) {
  return command.add_option(name, value, description)->transform(range)->type_name("N");
}

// Its help shows the value that it has now.
inline CLI::Option* add_setting(CLI::App& command, const char* name, std::string& value, const char* type,
                                const char* description) {
  return command.add_option(name, value, description)->type_name(type)->capture_default_str();
}

// It takes one value each time, and so leaves the operands after it alone.
void add_repeated(CLI::App& command, const char* name, auto& values, const char* type,
                  const char* description) {
  command.add_option(name, values, description)->allow_extra_args(false)->type_name(type);
}

}  // namespace prefixsort
