#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([]{ static const char* const t = std::getenv(#name); return t; }() ? static_cast<decltype(+(usual))>(std::atoll(std::getenv(#name))) : (usual))
