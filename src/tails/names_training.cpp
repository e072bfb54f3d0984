// Names that differ only in their digits make a group. Those that are left over are grouped again, by all but
// their runs of letters and digits. A group gets a *tight* template for the values that were seen, and a
// *loose* one for the crawls that come later.

#include <cmath>
#include <numeric>

#include "tails/names.h"
#include "tails/ranking.h"

namespace prefixsort::tails {
namespace {

using Group = std::vector<NameSample>;

constexpr size_t kLeastGroup = 3;
constexpr size_t kMostStudied = 1024;            // of a group
constexpr size_t kLeastBytesForSpelling = 2048;  // a smaller model has better uses for its room
constexpr size_t kStoredStemBytes = 16;
constexpr size_t kStoredTemplateBytes = 40;

bool is_letter_or_digit(char byte) { return letter_value(byte) < 62; }

// Leaves out the rarest values if that saves two bits or more.
Span span_over(Span span, std::vector<int64_t> values, bool is_tight) {
  std::ranges::sort(values);
  const auto bits_without = [&](size_t ends) {
    return std::bit_width<uint64_t>(values[values.size() - 1 - ends] - values[ends]);
  };
  const size_t outliers =
      is_tight && bits_without(values.size() / 64) + 2 <= bits_without(0) ? values.size() / 64 : 0;
  span.bits = bits_without(outliers);
  if (!is_tight) span.bits = std::max(span.bits + 2, 20);
  // The room to spare goes to both sides.
  span.base = (values[outliers] + values[values.size() - 1 - outliers] - (int64_t{1} << span.bits) + 2) >> 1;
  if (span.kind == Span::kNumber) span.base = std::max<int64_t>(span.base, 0);
  return span;
}

class TemplateTrainer {
 public:
  TemplateTrainer(const Group& group, bool is_tight)
      : group_(group), first_(group[0].name), is_tight_(is_tight) {}

  Template train() {
    for (size_t at = 0; at < first_.size();) {
      const size_t word = run_from(at, is_letter_or_digit);
      const size_t digits = run_from(at, is_digit);
      const size_t repeated = add_repeat(at);
      if (repeated > 0) {
        at += repeated;
      } else if ((digits > 0 || !is_fixed(at, 1)) && has_varying_letters(at, word)) {
        add_chunks(at, word, &TemplateTrainer::add_letters);
        at += word;
      } else {
        if (digits > 0) add_digits(at, digits);
        at += std::max<size_t>(digits, 1);
      }
    }
    return {Word(first_), spans_};
  }

 private:
  static Span span_of(Span::Kind kind, size_t at, size_t size, int64_t base = 0, double values = 1) {
    return {kind, static_cast<uint8_t>(at), static_cast<uint8_t>(size),
            static_cast<uint8_t>(std::ceil(std::log2(values))), base};
  }

  size_t run_from(size_t at, bool (*belongs)(char)) const {
    return std::find_if_not(first_.begin() + at, first_.end(), belongs) - first_.begin() - at;
  }
  bool holds(auto test) const { return std::ranges::all_of(group_, test); }
  std::vector<int64_t> values_of(auto value) const {
    std::vector<int64_t> values(group_.size());
    std::ranges::transform(group_, values.begin(), value);
    return values;
  }
  bool is_fixed(size_t at, size_t size) const {
    return holds([&](const NameSample& one) { return same_bytes(&one.name[at], &first_[at], size); });
  }
  bool has_varying_letters(size_t at, size_t size) const {
    for (size_t i = at; i < at + size; ++i)
      if (!holds([&](const NameSample& one) { return is_digit(one.name[i]); }) && !is_fixed(i, 1))
        return true;
    return false;
  }

  // A file often repeats the name of its folder.
  size_t add_repeat(size_t at) {
    const size_t size = run_from(at, is_letter_or_digit);
    for (const Span& earlier : spans_) {
      const size_t from = earlier.at;
      if (size < 3 || from + size > at ||
          !holds([&](const NameSample& one) { return same_bytes(&one.name[at], &one.name[from], size); }) ||
          is_fixed(at, size))
        continue;
      spans_.push_back(span_of(Span::kRepeat, at, size, static_cast<int64_t>(from)));
      return size;
    }
    return 0;
  }

  void add_chunks(size_t at, size_t size, void (TemplateTrainer::*add)(size_t, size_t)) {
    for (size_t chunk = ((size + 7) % 8) + 1; size > 0; at += chunk, size -= chunk, chunk = 8)
      (this->*add)(at, chunk);
  }

  void add_letters(size_t at, size_t size) {
    unsigned most = 0;
    for (const NameSample& one : group_)
      for (const char byte : one.name.substr(at, size)) most = std::max(most, letter_value(byte));
    const int small = most < 16 && is_tight_ ? 16 : 36;
    const int radix = most < 36 ? small : 62;
    spans_.push_back(span_of(Span::kLetters, at, size, radix, std::pow(radix, size)));
  }

  void add_number(size_t at, size_t size) {
    const Span loose = span_of(Span::kNumber, at, size, 0, std::pow(10, size));
    if (!is_tight_) {
      spans_.push_back(loose);
    } else if (!is_fixed(at, size)) {
      spans_.push_back(span_over(
          loose, values_of([&](const NameSample& one) { return parse_digits(&one.name[at], size); }), true));
    }
  }

  void add_digits(size_t at, size_t size) {
    size_t used = std::min(size, kStampBytes);
    for (const NameSample& one : group_) used = common_bytes(&one.name[at], one.stamp, used);
    if (size >= kStampBytes && (used < kStampBytes || !is_tight_) &&
        holds([&](const NameSample& one) { return seconds_of(&one.name[at]).has_value(); })) {
      used = kStampBytes;
      if (!is_tight_ || !is_fixed(at, used)) add_time(at);
    } else if (used >= 4 && is_tight_) {
      spans_.push_back(span_of(Span::kStamp, at, used));
    } else {
      used = 0;
    }
    add_chunks(at + used, size - used, &TemplateTrainer::add_number);
  }

  void add_time(size_t at) {
    const auto span_after = [&](Span::Kind kind) {
      const auto gap = [&](const NameSample& one) {
        const char* const before = kind == Span::kTime ? one.stamp : &one.name[last_time_];
        return seconds_of(&one.name[at]).value_or(0) - seconds_of(before).value_or(0);
      };
      return span_over(span_of(kind, at, kStampBytes), values_of(gap), is_tight_);
    };
    Span best = span_after(Span::kTime);
    if (last_time_ < at) best = std::ranges::min(best, span_after(Span::kLaterTime), {}, &Span::bits);
    spans_.push_back(best);
    last_time_ = at;
  }

  const Group& group_;
  Padded first_;
  bool is_tight_;
  std::vector<Span> spans_;
  size_t last_time_ = SIZE_MAX;
};

size_t bits_of(const Template& form) {
  return std::transform_reduce(form.spans.begin(), form.spans.end(), size_t{0}, std::plus(),
                               [](const Span& span) { return span.bits; });
}

// The largest group comes first.
std::vector<Group> group_names(std::span<const NameSample> samples) {
  std::vector<Group> groups;
  Group left(samples.begin(), samples.end());
  for (bool (*varies)(char) : {is_digit, is_letter_or_digit}) {
    std::unordered_map<std::string, Group> by_skeleton;
    for (const NameSample& one : left) {
      std::string skeleton(one.name);
      for (char& byte : skeleton) byte = varies(byte) ? '0' : byte;
      by_skeleton[skeleton].push_back(one);
    }
    left.clear();
    // Many small groups are the mark of random letters.
    const size_t least = varies == is_digit ? std::max(kLeastGroup, samples.size() / 100) : kLeastGroup;
    for (auto& [skeleton, group] : by_skeleton) {
      if (group.size() >= least) {
        groups.push_back(std::move(group));
      } else {
        left.insert(left.end(), group.begin(), group.end());
      }
    }
  }
  std::ranges::sort(groups, {}, [](const Group& group) {
    return std::pair(~group.size(), std::string_view(group[0].name));
  });
  return groups;
}

// Returns the bits that the samples take with them.
double add_templates(std::span<const NameSample> samples, size_t most, NameCode& code) {
  constexpr double kSpelledBits = 5;
  double bits = 0;
  for (const NameSample& one : samples) bits += kSpelledBits * static_cast<double>(one.name.size());
  std::vector<Template> loose_ones;
  for (const Group& group : group_names(samples)) {
    if (code.templates.size() + loose_ones.size() + 2 > most) break;
    Group some;
    for (size_t i = 0; i < group.size(); i += (group.size() / kMostStudied) + 1) some.push_back(group[i]);
    const Template tight = TemplateTrainer(some, true).train();
    const Template loose = TemplateTrainer(some, false).train();
    if (std::max(bits_of(tight), bits_of(loose)) > Template::kMostBits) continue;
    code.templates.push_back(tight);
    if (bits_of(loose) > bits_of(tight)) loose_ones.push_back(loose);
    bits += static_cast<double>(group.size()) *
            (static_cast<double>(bits_of(tight)) - kSpelledBits * static_cast<double>(tight.text.size()));
  }
  code.templates.insert(code.templates.end(), loose_ones.begin(), loose_ones.end());
  return bits;
}

struct Stems {
  std::vector<std::string> texts;
  double saved_bits = 0;
};

Stems find_stems(std::span<const NameSample> samples, bool has_serials, size_t most, double template_bits) {
  Counts<std::string> counts;
  uint32_t highest = 0;
  bool has_times = true;
  for (const NameSample& one : samples) {
    std::string stem(one.name);
    if (const auto [at, size] = NameCode::serial_of(one.name); has_serials && size > 0) {
      highest = std::max(highest, parse_digits(&one.name[at], size));
      stem.replace(at, size, size, '0');
    }
    if (++counts[stem] == 1) has_times &= NameCode::time_of(one.name) != 0;
  }
  if (counts.size() > samples.size() * 3 / 4) return {};
  Stems stems{commonest(counts, most, 1)};
  // A sample counts as a hit only if the list would have its stem without it.
  size_t hits = 0;
  for (const std::string& stem : stems.texts) hits += counts[stem] - 1;
  const double bits = (std::log2(stems.texts.size()) / (has_times ? 2 : 1)) + std::log2(highest + 1.0) + 2;
  stems.saved_bits = static_cast<double>(hits) * (template_bits - bits);
  return stems;
}

// Names that fit nothing will have other letters than these, but as many digits.
void fit_spelling(std::span<const NameSample> samples, Spelling& spelling) {
  spelling.prepare();
  SymbolCounts tally;
  for (unsigned byte = '!'; byte <= '~'; ++byte) tally.count(spelling.bytes, byte);
  for (const uint8_t byte : std::string_view("abcdefghijklmnopqrstuvwxyz-_./"))
    tally.count(spelling.bytes, byte);
  for (size_t i = 0; i < samples.size(); i += (samples.size() / 8) + 1)
    for (const uint8_t byte : samples[i].name) tally.count(spelling.bytes, byte);
  tally.fit(spelling.bytes);
}

}  // namespace

NameCode train_names(std::span<const NameSample> samples, size_t most_bytes) {
  NameCode code;
  if (most_bytes >= kLeastBytesForSpelling) fit_spelling(samples, code.spelling);
  const size_t most_templates =
      std::clamp<size_t>(most_bytes / 2 / kStoredTemplateBytes, 2, NameCode::kMostTemplates);
  const double template_bits =
      add_templates(samples, most_templates, code) / static_cast<double>(samples.size());
  most_bytes -= std::min(most_bytes, code.templates.size() * kStoredTemplateBytes);
  const size_t most_stems = std::min(most_bytes / kStoredStemBytes, WordIndex::kMostWords);
  Stems best;
  for (const bool has_serials : {false, true}) {
    Stems stems = find_stems(samples, has_serials, most_stems, template_bits);
    if (stems.saved_bits <= best.saved_bits) continue;
    best = std::move(stems);
    code.has_serials = has_serials;
  }
  std::vector<std::pair<uint64_t, size_t>> order;
  for (const std::string& stem : best.texts)
    order.emplace_back(NameCode::time_of(Word(stem).view()), order.size());
  std::ranges::sort(order);
  for (const auto& [time, rank] : order) code.stems.emplace_back(best.texts[rank]);
  return code;
}

}  // namespace prefixsort::tails
