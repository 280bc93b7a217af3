# Glossary

Older entries keep the words of their day.

| Then | Now |
|---|---|
| yardsticks | baselines |
