//   stem     = its distance from the expected one | the serial number
//   template = which, unless it is the first way | its spans, as plain bits
//
// Spans go to the names piece if they are enough to be worth its cost, and so does a name that fits nothing
// and is spelled. All else goes to the numbers piece.

#include "tails/names.h"

namespace prefixsort::tails {
namespace {

constexpr std::string_view kLetters = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr size_t kLeastBitsOfPiece = 20;
constexpr size_t kFan = 8;
constexpr int64_t kDay = 86400;

// Eight digits as four numbers.
std::array<unsigned, 4> pairs_of(const char* at) {
  const uint64_t digits = load8(at) ^ kZeros;
  const auto bytes = std::bit_cast<std::array<uint8_t, 8>>((digits * 10) + (digits >> 8));
  return {bytes[0], bytes[2], bytes[4], bytes[6]};
}

void write_time(uint64_t seconds, char* out) {
  const auto days = static_cast<uint32_t>(seconds / kDay);
  const auto time = static_cast<uint32_t>(seconds % kDay);
  const uint32_t months = days / 31;
  const std::array pairs = {months / 1200 % 100, months / 12 % 100, (months % 12) + 1, (days % 31) + 1,
                            time / 3600,         time / 60 % 60,    time % 60};
#pragma unroll
  for (size_t i = 0; i < pairs.size(); ++i) std::memcpy(out + (2 * i), &kThreeDigits[pairs[i]][1], 2);
}

// What a span stores, if the name fits it. `time` is that of the last span with one.
std::optional<uint64_t> value_of(const Span& span, Padded name, const char* stamp, int64_t& time) {
  const char* const text = &name[span.at];
  uint64_t value = 0;
  switch (span.kind) {
    case Span::kNumber:
      if (first_bits(~mask_of(text, '0', '9'), span.size) != 0) return {};
      value = parse_digits(text, span.size) - span.base;
      break;
    case Span::kLetters:
      for (size_t i = span.size; i-- > 0;) {
        if (letter_value(text[i]) >= span.base) return {};
        value = value * span.base + letter_value(text[i]);
      }
      break;
    case Span::kStamp:
    case Span::kRepeat:
      if (!same_bytes(text, span.kind == Span::kStamp ? stamp : &name[span.base], span.size)) return {};
      break;
    case Span::kTime:
      time = seconds_of(stamp).value_or(0);
      [[fallthrough]];
    case Span::kLaterTime:
      const std::optional<int64_t> seconds = seconds_of(text);
      if (!seconds || static_cast<uint64_t>(*seconds - time - span.base) >> span.bits != 0) return {};
      time = *seconds;
      value = text::low_bits(time, span.bits);
  }
  if (value >> span.bits != 0) return {};
  return value;
}

void write_span(const Span& span, uint64_t value, const char* stamp, int64_t& time, char* name) {
  char* const out = name + span.at;
  switch (span.kind) {
    case Span::kNumber:
      store8(out, format_digits(value + span.base, span.size));
      break;
    case Span::kLetters:
      for (size_t i = 0; i < span.size; ++i, value /= span.base) out[i] = kLetters[value % span.base];
      break;
    case Span::kStamp:
    case Span::kRepeat:
      append(out, padded(span.kind == Span::kStamp ? stamp : name + span.base, span.size));
      break;
    case Span::kTime:
      time = seconds_of(stamp).value_or(0);
      [[fallthrough]];
    case Span::kLaterTime:
      time += span.base;
      time += static_cast<int64_t>(text::low_bits(value - time, span.bits));
      write_time(time, out);
  }
}

bool has_fixed_text(const Template& form, Padded name) {
  for (size_t at = 0; at < name.size(); at += kStride) {
    if ((mask_of_differences(&name[at], &form.text.view()[at]) & form.fixed[at / kStride]) != 0) return false;
  }
  return true;
}

void check_span(const Span& span) {
  require(span.kind <= Span::kRepeat && span.size > 0 && span.bits <= Span::kMostBits);
  require(zigzag(span.base) >> Span::kMostBits == 0);
  if (span.kind == Span::kNumber || span.kind == Span::kLetters) require(span.size <= 8);
  if (span.kind == Span::kLetters) require(span.base > 0 && span.base <= std::ssize(kLetters));
  if (span.kind == Span::kStamp) require(span.size <= kStampBytes);
  if (span.kind == Span::kTime || span.kind == Span::kLaterTime) require(span.size == kStampBytes);
  if (span.kind == Span::kRepeat) require(span.base >= 0 && span.base + span.size <= span.at);
}

}  // namespace

std::optional<int64_t> seconds_of(const char* stamp) {
  if (first_bits(~mask_of(stamp, '0', '9'), kStampBytes) != 0) return {};
  const auto [century, year, month, day] = pairs_of(stamp);
  const auto [hour, minute, second, beyond] = pairs_of(stamp + 8);
  if (month - 1 >= 12 || day - 1 >= 31 || hour >= 24 || minute >= 60 || second >= 60) return {};
  const unsigned days = (((century * 100 + year) * 12 + month - 1) * 31) + day - 1;
  return (days * kDay) + int64_t{(hour * 3600) + (minute * 60) + second};
}

unsigned letter_value(char byte) {
  static constexpr auto kValues = [] {
    std::array<uint8_t, 256> values{};
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = std::min(kLetters.find(static_cast<char>(i)), kLetters.size());
    return values;
  }();
  return kValues[static_cast<uint8_t>(byte)];
}

NameCode::Serial NameCode::serial_of(Padded name) {
  const size_t start = name.size() - std::min(name.size(), kStride);
  const uint32_t digits = first_bits(mask_of(name.data() + start, '0', '9'), name.size());
  const int end = std::bit_width(digits & digits << 1 & digits << 2);
  if (end == 0) return {};
  const int size = std::min(std::countl_one(digits << (32 - end)), 8);
  return {static_cast<uint8_t>(start + end - size), static_cast<uint8_t>(size)};
}

uint64_t NameCode::time_of(Padded name) {
  size_t digits = 0;
  for (size_t at = name.rfind('/') + 1; at < name.size(); ++at) {
    digits = is_digit(name[at]) ? digits + 1 : 0;
    if (digits == kStampBytes) return parse_number(padded(&name[at + 1 - digits], digits));
  }
  return 0;
}

void NameCode::prepare() {
  require(templates.size() <= kMostTemplates);
  for (Template& form : templates) {
    size_t at = 0;
    const auto fix_up_to = [&](size_t end) {
      for (; at < end; ++at) form.fixed[at / kStride] |= 1U << at % kStride;
    };
    for (const Span& span : form.spans) {
      check_span(span);
      require(span.at >= at && size_t{span.at} + span.size <= form.text.size());
      fix_up_to(span.at);
      at += span.size;
      form.bits += span.bits;
    }
    fix_up_to(form.text.size());
    require(form.bits <= Template::kMostBits);
  }
  stem_index_ = WordIndex(stems);
  for (const Word& stem : stems) {
    stem_times_.push_back(time_of(stem.view()));
    stem_serials_.push_back(has_serials ? serial_of(stem.view()) : Serial{});
  }
  if (!stems.empty() && stem_times_.back() == 0) stem_times_.clear();
  size_t places = 1;
  while (places < stem_times_.size()) places *= kFan;
  stem_times_.resize(places, UINT64_MAX);
  choices.prepare(templates.size() + 1);
  distances.prepare(kNumberSymbols);
  serials.prepare(kNumberSymbols);
  spelling.prepare();
}

// The last that is not later than the timestamp. It asks eight places at once, and does not branch on them.
size_t NameCode::expected_stem(const char* stamp) const {
  const uint64_t time = parse_number(padded(stamp, kStampBytes));
  size_t first = 0;
  for (size_t step = stem_times_.size() / kFan; step > 0; step /= kFan) {
    size_t passed = 0;
#pragma unroll
    for (size_t i = 1; i < kFan; ++i) passed += stem_times_[first + (i * step)] <= time ? 1 : 0;
    first += passed * step;
  }
  return first;
}

bool NameCode::put_stem(Padded name, const char* stamp, Writer& out) const {
  const Serial serial = has_serials ? serial_of(name) : Serial{};
  std::array<char, kMostWordBytes + kPaddingBytes> stem;
  append(stem.data(), name);
  store8(&stem[serial.at], kZeros);
  store8(&stem[serial.at + serial.size], load8(name.data() + serial.at + serial.size));
  const size_t expected = expected_stem(stamp);
  const std::optional<uint32_t> found = stem_index_.find(stems, padded(stem.data(), name.size()));
  if (!found) return false;
  out.put_number(distances, zigzag(static_cast<int64_t>(*found - expected)));
  if (serial.size > 0) out.put_number(serials, parse_digits(&name[serial.at], serial.size));
  return true;
}

std::optional<unsigned> NameCode::put(Padded name, const char* stamp, Writer& numbers, Writer& names) const {
  if (name.size() > kMostWordBytes) return {};
  if (!stems.empty() && put_stem(name, stamp, numbers)) return kFirstWay;
  for (const Template& form : templates) {
    if (form.text.size() != name.size() || !has_fixed_text(form, name)) continue;
    std::array<uint64_t, kMostWordBytes> values;
    size_t count = 0;
    int64_t time = 0;
    for (const Span& span : form.spans) {
      const std::optional<uint64_t> value = value_of(span, name, stamp, time);
      if (!value) break;
      values[count++] = *value;
    }
    if (count < form.spans.size()) continue;
    const bool is_first = stems.empty() && &form == templates.data();
    if (!is_first) numbers.put(choices, &form - templates.data());
    Writer& out = form.bits >= kLeastBitsOfPiece ? names : numbers;
    for (size_t i = 0; i < count; ++i) out.put(values[i], form.spans[i].bits);
    return is_first ? kFirstWay : kOtherWay;
  }
  // In this piece, a block drops its repeats.
  if (names.bits() + ((name.size() + 2) * Code::kMostBits) > 8 * kMostShortBytes) return {};
  numbers.put(choices, templates.size());
  spelling.put(name, names);
  return kOtherWay;
}

char* NameCode::take(unsigned variant, const char* stamp, Reader& numbers, Reader& names, char* out) const {
  if (variant == kFirstWay && !stems.empty()) {
    const size_t index = expected_stem(stamp) + unzigzag(numbers.take_number(distances));
    require(index < stems.size());
    const Padded stem = stems[index].view();
    append<2 * kStride>(out, stem);
    if (const Serial serial = stem_serials_[index]; serial.size > 0) {
      store8(out + serial.at, format_digits(numbers.take_number(serials), serial.size));
      store8(out + serial.at + serial.size, load8(stem.data() + serial.at + serial.size));
    }
    return out + stem.size();
  }
  const size_t choice = variant == kFirstWay ? 0 : numbers.take(choices);
  if (choice == templates.size()) return spelling.take_bytes(spelling.take_size(names), names, out);
  const Template& form = templates[choice];
  const Padded text = form.text.view();
  Reader& in = form.bits >= kLeastBitsOfPiece ? names : numbers;
  append<2 * kStride>(out, text);
  int64_t time = 0;
  for (const Span& span : form.spans) {
    write_span(span, in.take(span.bits), stamp, time, out);
    std::memcpy(out + span.at + span.size, text.data() + span.at + span.size,
                kStride);  // what that overwrote
  }
  return out + text.size();
}

}  // namespace prefixsort::tails
