#include "tails/code.h"

#include <numeric>

#include "text/prefix_code.h"

namespace prefixsort::tails {

void fail_damaged() {
  throw Error(Fault::kCorrupt, "packed fields of index lines, or their model, are damaged");
}

void Code::prepare(size_t symbols) {
  require(symbols > 0 && symbols <= 1U << kMostBits);
  const std::string bits =
      lengths.empty() ? std::string(symbols, static_cast<char>(std::bit_width(symbols - 1))) : lengths;
  require(bits.size() == symbols);
  by_symbol = text::codes_of(bits, kMostBits);
  by_bits.assign(size_t{1} << std::ranges::max(bits), 1);  // bits that are no code must use up input too
  mask = by_bits.size() - 1;
  for (size_t symbol = 0; symbol < symbols; ++symbol) {
    for (size_t at = by_symbol[symbol]; at <= mask; at += size_t{1} << bits[symbol])
      by_bits[at] = 16 * symbol + bits[symbol];
    by_symbol[symbol] = 16 * by_symbol[symbol] + bits[symbol];
  }
}

void SymbolCounts::count(const Code& code, unsigned symbol) {
  ++counts_.try_emplace(&code, code.by_symbol.size()).first->second[symbol];
}

uint64_t SymbolCounts::total(const Code& code) const {
  const auto found = counts_.find(&code);
  return found == counts_.end() ? 0 : std::reduce(found->second.begin(), found->second.end(), uint64_t{0});
}

void SymbolCounts::fit(Code& code) const {
  const auto found = counts_.find(&code);
  if (found == counts_.end() || !code.lengths.empty()) return;
  // A symbol that was not seen counts as 1, which must weigh little even in a small sample.
  std::vector<uint32_t> counts = found->second;
  for (uint32_t& count : counts) count *= 16;
  code.lengths = text::code_lengths(counts, counts.size() > 256 ? Code::kMostBits : Code::kMostBits - 1);
  code.prepare(counts.size());
}

void Spelling::prepare() {
  sizes.prepare(kNumberSymbols);
  bytes.prepare(256);
}

void Spelling::put(std::string_view text, Writer& out) const {
  Writer local = out;  // stays in registers
  local.put_number(sizes, text.size());
  for (const uint8_t byte : text) local.put(bytes, byte);
  out = local;
}

size_t Spelling::take_size(Reader& in) const {
  const uint64_t size = in.take_number(sizes);
  require(static_cast<int64_t>(size) <= in.bits_left());
  return size;
}

char* Spelling::take_bytes(size_t size, Reader& in, char* out) const {
  Reader local = in;
  out = std::generate_n(out, size, [&] { return static_cast<char>(local.take(bytes)); });
  in = local;
  return out;
}

}  // namespace prefixsort::tails
